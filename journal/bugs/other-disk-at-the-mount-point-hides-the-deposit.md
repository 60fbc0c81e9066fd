# Another disk at the mount point hides the deposit

**Found by** an independent test of the fixes to publishing.

**Symptom.** The custodian withheld every file of an absent disk if another disk was at its mount point, or if the share had been moved to that disk after it was shared.

**Cause.** Only the mount point's path was compared, and it was stored once.

**Fix.** A share also stores the creation time of its disk's root, and each full scan that finds the share updates both.

**Cost.** On a file system without that time, such as FAT, a deleted share counts as an absent disk, so the custodian serves it until `share remove`.

**Test.** `share_is_not_deleted_by_another_disk_or_a_move_to_an_absent_one` in tests/disk.
