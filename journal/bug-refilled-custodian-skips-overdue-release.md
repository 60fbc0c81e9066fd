# A custodian that is refilled skips an overdue release (open)

**Found by:** an independent test of the fixes to deposits. The custodian is off at a release time, and starts without its disk. The publisher
refills it, and the batch waits for the next time. It came with a fix after fb2d487.

**Cause.** An overdue batch is taken from the files that waited at the start, which were none.

**No fix was built.** Without that limit, an old disk releases a second batch before its time, which is worse. The custodian cannot tell the two cases apart
until the publisher has repeated its releases, and no message says that it has.

**Test.** `known_issue_refilled_custodian_skips_an_overdue_release` in `crates/vesna-proto/src/deposit/tests/faults.rs`.
