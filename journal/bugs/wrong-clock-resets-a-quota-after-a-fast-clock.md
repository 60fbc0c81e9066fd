# A wrong clock reset the quota of a month that had begun under a fast clock

**Found by** an independent test of [an earlier fix](second-wrong-clock-resets-the-quota.md), which had caused it.

**Symptom.** A node started once in a future year, used up its quota with the right clock, and started once in 2020. With the right clock, the quota was then available again.

**Cause.** A month to which the clock had gone back was never remembered, although it may be the true one.

**Fix.** It is forgotten only if the clock returns to the date that it came from, or to the year after that.

**Cost.** None.

**Test.** `month_that_began_under_a_fast_clock_keeps_its_count_after_another_wrong_clock`.
