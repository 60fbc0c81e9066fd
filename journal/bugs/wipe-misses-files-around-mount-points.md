# The wipe succeeded with files on or below a mount point

**Found by** an independent test of the fixes to the wipe.

**Symptom.** An unfinished download stayed in plaintext, with status 0: below the mounted disk of `partial/`, after a start without that
disk; on an absent disk after a restore in the page; and behind an unmounted bind mount of the same file system.

**Cause.** Nothing recorded a start without the disk. The restore deleted the markers. A mount point was recognized only by its device.

**Fix.** The node writes `NAME.unmounted.vesna` when it runs without the disk, and the wipe then names the mounted directory and fails. A
restore copies all markers. On Linux 5.8 and later, `statx` reports bind mounts.

**Cost.** After one start without the disk, the wipe fails even if the node wrote nothing there.

**Test.** In tests/disk: `wipe_names_a_mount_point_that_was_used_without_its_disk`, `restore_keeps_the_mount_markers` and
`wipe_names_an_unmounted_bind_mount`.
