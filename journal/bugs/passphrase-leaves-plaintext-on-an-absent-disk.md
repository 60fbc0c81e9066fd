# A new passphrase left plaintext on an absent disk

**Found by** an independent test of the operator's tools.

**How it showed.** With `partial/` on a disk that was not mounted, `vesna passphrase` succeeded. The unfinished downloads stayed readable there, and the mount point was deleted.

**Cause.** Only a dangling symbolic link counted as an absent disk, although the node has a marker for each subdirectory that was a mount point.

**Fix.** The command is refused while such a disk of `partial/` or `trees/` is absent, before it changes anything.

**Cost.** A user who has given that disk up deletes the marker, which the error names.

**Test.** `test_passphrase_waits_for_the_disk_of_unfinished_downloads` in `tests/disk`.
