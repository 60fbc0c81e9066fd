# A node that started on a read-only disk had no copies

**Found by:** an independent test of deposits. A custodian or a mirror showed 0 files and served none, and `deposit recover` failed.

**Cause.** Every copy was opened for writing.

**Fix.** A copy is opened for reading alone if that is refused. A failed write closes the file, so that the next one opens it again. Cost: none.

**Test.** `mirror_that_starts_on_a_read_only_disk_has_its_copies` in `tests/disk/cases/custodian.sh`.
