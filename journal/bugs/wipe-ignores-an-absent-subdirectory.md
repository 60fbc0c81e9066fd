# The wipe succeeded while the disk of `partial/` was absent

**Found by** an independent test of the operator's tools.

**Symptom.** An unfinished download stayed in plaintext on the unmounted disk, and the status was 0.

**Cause.** A directory that could not be listed, and an empty mount point, counted as empty.

**Fix.** The wipe names the target of each linked subdirectory that it cannot list, and each temporary copy in an absent directory, and
exits with status 1. The node also marks each subdirectory that is a mount point, at its start and every 2 s, and the wipe names a marked
one that is none now. See also [the later cases](wipe-misses-files-around-mount-points.md).

**Cost.** An empty file `NAME.mounted.vesna`. The wipe also names a disk that was removed for good.

**Test.** `wipe::wipe_names_a_subdirectory_on_an_absent_disk`, and `wipe_names_an_unmounted_subdirectory` in tests/disk.
