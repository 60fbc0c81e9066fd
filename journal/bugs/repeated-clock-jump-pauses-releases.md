# A repeated jump of the clock pauses releases (ended in 0.3.0)

**Found by:** an independent test of recent fixes.

**Symptom.** A custodian's clock goes 20 days ahead and back, twice. Nothing is released until that date.

**Cause.** The second jump counts as the correction of a clock that was behind, and the step back as its next error.

**Why it is open.** A custodian that was absent for 20 days, and whose clock falls back at each boot, has the same readings. Resuming would release its files early, which `clock_that_alternates_across_an_absence_releases_one_batch` forbids. A fix needs a second clock.

**Test.** `known_issue_clock_that_jumps_ahead_twice_pauses_releases`.
