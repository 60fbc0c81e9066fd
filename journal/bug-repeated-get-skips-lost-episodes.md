# A repeated request skipped lost episodes after a restart (partly fixed)

## Found by

An independent test of the fixes to downloads.

## Symptom

Two of three episodes were unlinked. After a restart, `get` with the hash link exited with 0 and fetched neither.

## Cause

A regression of `bug-repeated-hash-link-fetches-declined-episodes.md`. The stored list omits a member that is gone, so it counted as
declined.

## Fix

A collection stores whether all listed files were members when one was found gone. A repeated hash link then fetches all. A command that
removes a member clears the flag.

What stays open: beside a declined episode, a lost one is still skipped. Telling them apart needs a stored record of each deleted file,
which the list omits on purpose.

## Cost

One optional field in `requests.vesna`. While it is set, it shows that the whole edition was requested.

## Test

`edition_directory::repeated_hash_link_fetches_a_lost_episode_after_a_restart`.
`edition_directory::known_issue_lost_episode_beside_a_declined_one_is_not_fetched` shows the rest.
