# A full disk of deposits evicted the mirror's copies on another disk (ended in 0.3.0)

## Found by

An independent test for lost data.

## Symptom

`deposits/` and `mirror/` were on different file systems, and the mirror's had just over 1 GiB free. A deposited file of 800 MB did not fit
its disk. The mirror deleted 7 of 10 copies, whose other holder was offline, and the deposit stayed `disk_full`.

## Cause

`request_space` made the mirror free the requested space on its own disk, whichever disk lacked it.

## Fix

It takes the directory that needs the space, and does nothing unless that is on the mirror's device. It has no other caller.

## Cost

Subvolumes of Btrfs and datasets of ZFS have their own devices, so a mirror in another one does not give way, although they share space.
On Windows no device is read, so a directory that is linked to another disk still counts as being on the same one.
No test shows that, since it needs Windows with two disks.

## Test

`full_deposit_disk_evicts_no_copy_from_another_disk` in `tests/disk/cases/custodian.sh`. On 7f0a45b: "a copy on another disk was evicted".
