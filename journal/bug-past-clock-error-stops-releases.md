# A past clock error stopped releases for 30 days (partly fixed)

**Found by** an independent test of scheduled releases.

**Symptom.** A custodian's clock was 61 days ahead for a moment. From day 32 to day 61, nothing was released. It came with [an earlier
fix](bug-clock-correction-releases-embargoed-files.md).

**Cause.** The latest release time that the clock had reached never fell, and nothing is released in the 30 days before it.

**Fix.** A release by a clock that is further behind replaces that mark. The account keeps the old one only so that a jump back to it
releases nothing. After an error of up to 30 days ahead, releases still pause until that date: the custodian cannot tell it from a clock
that is behind, and a friend that lies about the time must not release anything.

**Cost.** One more optional field in the accounts.

**Test.** `clock_that_was_months_ahead_stops_no_later_release` in `deposit::tests::schedule`.
`correction_of_a_clock_that_released_years_behind_releases_no_further_batch` guards the earlier fix.
`known_issue_clock_that_was_up_to_30_days_ahead_pauses_releases` shows the open case.
