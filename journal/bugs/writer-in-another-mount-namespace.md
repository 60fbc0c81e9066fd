# A writer in a container was taken for the writer of another file

**Found by:** running the disk suite's import tests ten times side by side, each with its own `/tmp`. In 6 of 38 runs, a finished file was `being_written`.

**Cause.** The node compared the targets of the links in `/proc/*/fd` with the file's path. A target is a path in the writer's mount namespace. So another run's `tar`, writing the same path
on another disk, held back a finished file. The reverse was worse: a program that writes into a share through a bind mount, as a container does, was not noticed, and the part
that a paused copy had written was offered.

**Fix.** A descriptor counts if its file has the same name, device and inode. The name limits the calls of `statx` to a few, and `AT_STATX_DONT_SYNC` keeps them from waiting for the server of an
unrelated file system. If `statx` fails for another reason than a closed descriptor, the name alone counts.

Cost: two system calls for each writer of a file of the same name.

**Tests.** `writer_of_the_same_path_in_a_container_delays_no_file` and `file_that_a_container_writes_under_another_path_is_not_offered` in `tests/disk/cases/library.sh`.
