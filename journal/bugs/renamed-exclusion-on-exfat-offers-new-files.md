# A renamed withdrawn directory offered its new files on exFAT

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** After the parent of an empty excluded directory was renamed, a recording that was saved in it was offered. Ext4 without creation times had this too. Release fb2d487 did not.

**Cause.** The fix for remounts made such an inode a hint. The renamed directory was no withdrawal any more, so the next scan expired its hint.

**Fix.** The walk lists the directories that have hints. One with the hint and the name of a withdrawal that is no longer at its path is withdrawn. With only one of those two confirmations, its path is marked as suspected, and its new files are unreviewed. Both marks are on the path, so they outlast a remount. Withdrawing on the hint alone was rejected: it withdrew other files after a remount. A first version counted the renamed directory as a vanished file, which made every later file beside it unreviewed.

**Cost.** Two new kinds of marks. A directory that reuses the inode of a deleted withdrawn one before the next scan needs `share add`. A rename that no scan sees before a remount, or before a new directory takes the old name, is still not followed.

**Test.** `renamed_exclusion_offers_no_new_file` in `tests/disk`. Before, it offered `one.mp3` and `two.mp3`.
