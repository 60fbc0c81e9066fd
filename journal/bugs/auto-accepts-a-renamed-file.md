# `--auto` takes a renamed file or directory for new

**Found by** an independent test of sharing.

**Symptom.** It offered a file that was edited and renamed at once, a new file in a renamed withdrawn directory, and the content of a bind mount from the share's own
disk.

**Cause.** It compared only paths, hashes and devices.

**Fix.** It also declines a file whose inode has just left another path, anything in a withdrawn file's or directory's inode, and anything below a mount. A withdrawal
stores the keyed hash of the identifier.

**Rejected.** Declining every new file beside a deleted or withdrawn one. That ends `--auto` for a programme that deletes old episodes, and misses an excerpt in another
directory.

**Cost.** None. FAT has no lasting identifiers. An edited copy, an excerpt or a conversion in a new inode stays open: nothing in its bytes or metadata need differ from a
new recording's, so only accepting nothing would be safe.

**Test.** `auto::edited_and_renamed_file_and_a_renamed_withdrawn_directory_are_not_new` and `auto::known_issue_auto_accepts_an_excerpt_of_a_withdrawn_file` in
`vesna-store`; `auto_accepts_nothing_from_a_bind_mount` in `tests/disk`.
