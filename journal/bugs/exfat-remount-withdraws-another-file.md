# After a remount, another file was taken for a withdrawn one

**Found by** an independent test of shares on exFAT.

**Symptom.** A public file got the former inode of an excluded one. It was withdrawn, and the custodian deleted it.

**Cause.** Any file with a withdrawn identifier counted as a rename, although FUSE numbers inodes anew at each mount.

**Fix.** An identifier is exact only on Unix, and with a creation time finer than 10 ms. Any other is a hint: it makes new content
unreviewed, and never withdraws anything.

**Relatives.** On Windows the identifier is the creation time alone, which files that were copied together share. The FAT drivers of the
kernel have coarse times. Neither was run.

**Cost.** There, a renamed withdrawn directory is no longer withdrawn by its new path. Its known files stay left out by content, and its new
ones are unreviewed.

**Test.** `remount_withdraws_no_other_file` in `tests/disk`. Before, only `1.mp3` was offered.
