# After a remount of exFAT, Delete removed another download

**Found by** an independent test of the library on exFAT.

**Symptom.** Untouched downloads of one size exchanged their entries after a remount, and Delete removed the wrong one.

**Cause.** FUSE numbers inodes in the order of their lookups, and equal size, time and inode were taken for a rename.

**Fix.** A record follows a file only after a hash, if its old path still has a file or the new one has a record. The deletion checks
the hash too.

**Cost.** A download is hashed when it takes the name of another.

**Test.** `download_identity::delete_follows_downloads_that_take_the_names_of_others` covers the check on a real exchange, and
`other_content_of_equal_size_is_not_deleted` the deletion. No test in the suite remounts exFAT for downloads.
