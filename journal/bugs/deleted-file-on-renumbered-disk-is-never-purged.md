# A deleted file on a renumbered disk was never purged

**Found by** an independent test of shares on removable disks.

**Symptom.** A file was deleted while the node was stopped, and its disk returned under another device number. The share was called missing,
and the file's name stayed in the index.

**Cause.** An absent file counted as on an absent disk whenever its stored device number differed from that of its directory.

**Fix.** A scan learns the new number of a disk from the known files that it finds there. It updates their numbers only after the deletions,
so a cancelled scan loses nothing.

**Cost.** None. If no known file is left on the disk, it still counts as absent.

**Test.** `deleted_file_is_purged_under_another_device_number` in `tests/disk`. Before, it failed with "the share is called missing".
