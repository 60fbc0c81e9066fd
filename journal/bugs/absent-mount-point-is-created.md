# `start` created an absent mount point

**Found by** an independent test of [the refusal below an unmounted disk](menu-start-sets-up-below-unmounted-disk.md).

**Symptom.** If the directory of a mount point in `/etc/fstab` did not exist, `start` created the data directory on the system's disk, and
failed without the reason.

**Cause.** The check used the nearest existing ancestor of the data directory, which was above the mount point. Only the background process
refused.

**Fix.** The components that do not exist are appended to that ancestor.

**Cost.** None.

**Test.** `start_refuses_a_set_up_below_a_listed_mount_point` in tests/disk.
