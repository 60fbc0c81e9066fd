# A returning custodian released a withdrawn file (a limit of the design)

**Found by:** a review of the code. A custodian released its overdue batch at its start, before an online publisher could withdraw from
it.

**Cause.** The first check preceded the first link.

**Fix.** A custodian without a link releases nothing. An overdue batch waits for 30 s after the first link is up.

Rejected: waiting for the publisher, or ending the wait when it connects. Either shows when it is online. So a withdrawal that has not
arrived by then is still too late.

**No fix is possible for that.** Without a link, the custodian has the same inputs whether or not the publisher has withdrawn the file. In
the second case it must release on time, which is what a deposit is for, so it does in the first too.

**Tests.** `returning_custodian_learns_of_a_withdrawal_before_its_overdue_release` and
`known_issue_file_is_released_if_its_withdrawal_never_reaches_the_custodian` in `crates/vesna-proto/src/deposit/tests/schedule.rs`.
