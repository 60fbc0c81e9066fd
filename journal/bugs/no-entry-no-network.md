# A user without an online entry is cut off (a limit of the design)

**Found by** the runs of [the evening](../evening.md).

**How it shows.** 5.1% of the users that are online in the evening have no entry online. They find nothing, and nobody finds their files,
although other friends are online. The checker's `Recall` and the published rates leave those users out. A node whose friends have all moved
while it was off needs a new invite.

**Cause.** Only an entry carries a node's own traffic.

**Tried.** More entries for each user lowered the share from 25%.

**Why it stays open.** Using any friend that is online would show the user's searches to somebody whom they did not choose, and an informer
would only have to stay online. The page, `status`, `search` and `get` say that no entry is online.

**Test.** `known_issue_user_without_an_online_entry_finds_nothing`, expected to fail.
