# A copy below the mount point of `deposits/` outlives its withdrawal (open)

**Found by:** an independent test of the fixes to deposits. A custodian starts without its disk, and is refilled. With the disk back, a file is
withdrawn. At the next start without the disk, strangers find that file until the publisher connects.

**Cause.** The mount covers the copies, so the node cannot delete them. They return like an old disk.

**No fix was built.** Three were considered. Recording every withdrawal for as long as such copies may exist keeps a lasting record of what was deleted.
Deleting the copies when they reappear may destroy the only ones. Withholding them makes the publisher withhold its missing files on the real disk too.

**Test.** `known_issue_copy_below_the_mount_point_outlives_its_withdrawal` in `crates/vesna/tests/end_to_end/deposit_faults.rs`.
