# A past clock error stopped releases for 30 days (ended in 0.3.0)

**Found by** an independent test of scheduled releases.

**Symptom.** A custodian's clock was 61 days ahead for a moment. From day 32 to day 61, nothing was released. It came with [an earlier
fix](clock-correction-releases-embargoed-files.md).

**Cause.** The latest release time that the clock had reached never fell, and nothing is released in the 30 days before it.

**Fix.** A release by a clock that is further behind replaces that mark. The account keeps the old one only so that a jump back to it
releases nothing. For errors of up to 30 days, the account also stores the last jump that skipped a release time. If the clock steps back by that
distance, to within one period, the skipped times get their batches. No release time gets two.

**Open.** Time offline next to either step makes the two distances differ. The readings 0, 20, 5 and 7 days are also those of a custodian
that was off for 20 days and whose clock then fell behind, which must release nothing. No rule on its own clock can serve both, and a friend
that lies about the time must not release anything. So releases pause.

**Cost.** Two optional fields in the accounts. A clock that falls behind by just the length of the last absence releases at its own times.

**Tests.** `clock_that_was_months_ahead_stops_no_later_release` and `correction_of_a_clock_that_was_up_to_30_days_ahead_resumes_releases` in
`deposit::tests::schedule`. `correction_of_a_clock_that_released_years_behind_releases_no_further_batch` and
`clock_that_alternates_across_an_absence_releases_one_batch` guard the earlier fix.
`known_issue_clock_that_is_corrected_after_days_offline_pauses_releases` shows the open case.
