# The wipe left files below a disk that was mounted later (ended in 0.3.0)

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The user copied `partial/` to a larger disk, and mounted that on it. The wipe exited with 0, and an unfinished download stayed
in plaintext below the mount point.

**Cause.** `NAME.unmounted.vesna` was written only for a subdirectory that had been a mount point before.

**Fix.** It is also written for any subdirectory that has files and is no mount point: at the start, between the indexer's tasks, and at
the shutdown.

Earlier releases wrote no markers, and looking below a mount point needs privileges. So in a data directory without
`mounts.checked.vesna`, every mounted subdirectory counts as marked: at the first start, at a restore, and in a wipe before either.

**Open.** Nothing marks the first files of a node that was killed before its next check. No test shows it, since the kill must precede a
check whose time a test does not control.

**Cost.** Up to six more empty files. The wipe also names the directory and fails if it was empty at the mount, or at a mount before the
upgrade, until the marker is deleted.

**Test.** In tests/disk: `wipe_names_a_directory_that_had_files_before_its_first_mount` and
`wipe_names_a_disk_that_was_mounted_before_the_upgrade`.
