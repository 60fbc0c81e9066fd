# A friend can sometimes name a user (a limit of the design)

**Found by** the [anonymity benchmark](../naming-users.md) and the model of online times.

**How it shows.** The target is 0.5%. A friend that knows the user's entry names 16 to 19% of the holders from which it downloads, 5.4 to 9.7%
of those who download from it, and in the evening 4.7% of the searchers. A friend of several entries names up to 7.3% of the holders. Online
times name a sole holder in 68% of the cases after two days, and in all after five.

**Cause.** An entry has few friends online, and their lines and hours differ. A file is found only while its holder is online.

**Tried.** Shorter holds and more jitter changed nothing. Longer lists of entries made the intersection ten times worse. Deposits and
mirrors keep a file online without its publisher, and releases in batches of constant size hide some of the rest.

**Why it stays open.** The rate of a line and the hours of its owner are outside the protocol. The threat model's summary gave only
the figures for an unknown entry, and now gives these too.

**Tests,** expected to fail: `known_issue_friend_that_knows_the_entry_names_a_holder` (about 8 of 123 named), and
`known_issue_online_times_name_a_sole_holder`, in which the observer is unmodified.
