# Copies on a disk that was mounted late were ignored

**Found by:** a second independent test of deposits and mirrors. A mirror or a custodian whose disk was mounted after the start served
nothing, and the mirror copied everything again, beyond its quota.

**Cause.** A store read its directory once. Copies that an I/O error made unreadable then were skipped for good too.

**Fix.** Each pass of the background check loads the files that the index lacks. A complete copy that appears replaces a partial one,
or one whose file is gone.

A file that was withdrawn while its disk was absent is offered until its publisher connects, as from any old disk. Cost: one listing of
the directory for each pass.

The first version measured the disk before it loaded the copies, so a nearly full mirror evicted them as soon as they appeared.
`mirror_on_a_nearly_full_disk_that_is_mounted_late_keeps_its_copies` fails with that order.

**Tests.** `copies_of_a_disk_that_is_mounted_late_replace_those_below_the_mount_point` in
`crates/vesna-store/tests/store/copy_faults.rs`, and `deposit_outlasts_its_absent_disk` in `tests/disk/cases/custodian.sh`, which timed
out on fb2d487.
