# A read-only custodian confirmed a withdrawal

**Found by:** an independent test of deposits and mirrors. The custodian confirmed a withdrawal on a read-only disk, and served the
file after its restart.

**Cause.** The store removed its index entry before the unlink, so the retry found nothing to delete, and succeeded.

**Fix.** The offer ends at once, and the file stays among the pending deletions until its unlink succeeds. A withdrawal also fails
while any file of the deposit is unreadable, since that may be the copy. A copy that cannot be hidden on the disk is hidden in memory,
and the request is refused. Deleting a deposit flushes its directory, and fails if that is unreadable.

Cost: one permanently unreadable file keeps withdrawals unconfirmed, although they take effect.

**Tests.** `read_only_custodian_confirms_no_deletion` in `tests/disk/cases/custodian.sh`, and the two `deletion_` tests of
`crates/vesna-store/tests/store/copy_faults.rs`.
