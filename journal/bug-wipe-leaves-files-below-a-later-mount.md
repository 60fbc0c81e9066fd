# The wipe left files below a disk that was mounted later (partly fixed)

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The user copied `partial/` to a larger disk, and mounted that on it. The wipe exited with 0, and an unfinished download stayed
in plaintext below the mount point.

**Cause.** `NAME.unmounted.vesna` was written only for a subdirectory that had been a mount point before.

**Fix.** It is also written for any subdirectory that has files and is no mount point: at the start, between the indexer's tasks, and at
the shutdown.

**Open.** Nothing marks files that a disk has hidden since before the upgrade, or the first files of a node that was killed before its next
check. Looking below a mount point needs privileges.

**Cost.** Up to five more empty files. The wipe also names the directory and fails if the user has emptied it before the mount, until the
marker is deleted.

**Test.** In tests/disk: `wipe_names_a_directory_that_had_files_before_its_first_mount` and
`known_issue_wipe_misses_files_below_a_disk_that_was_mounted_before_the_upgrade`.
