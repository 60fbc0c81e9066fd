# The wipe succeeded while the disk of `partial/` was absent (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** An unfinished download stayed in plaintext on the unmounted disk, and the status was 0.

**Cause.** A directory that could not be listed counted as empty.

**Fix.** The wipe names the target of each linked subdirectory that it cannot list, and each temporary copy in an absent directory, and
exits with status 1. A subdirectory that is itself an empty mount point still looks like an empty directory.

**Cost.** None.

**Test.** `wipe::wipe_names_a_subdirectory_on_an_absent_disk`.
`known_issue_wipe_ignores_a_subdirectory_that_is_an_empty_mount_point` shows the open case.
