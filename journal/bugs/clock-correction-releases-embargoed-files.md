# Correcting a clock released embargoed files

**Found by:** an independent test of deposits and mirrors. Each boot with a clock in the past released one batch early.

**Cause.** The next release time followed the clock backward, so the correction made it overdue.

**Fix.** The account stores the latest release time that the clock has reached. Up to 30 days before it, nothing is released. A change
of the schedule keeps that mark.

Rejected: never lowering the time, since one reading years ahead would stop all releases. A clock that is ahead still releases one
batch: it cannot be told from an absence. Cost: after an error of up to 30 days ahead, releases pause until that date.

**Tests.** `correction_of_a_clock_that_was_behind_releases_nothing` and `clock_that_is_behind_repeats_no_release_time` in
`crates/vesna-proto/src/deposit/tests/schedule.rs`.
