# A clock that was wrong for the second time reset the quota

**Found by** an independent test of connections between friends.

**Symptom.** An exhausted quota was available again after the clock fell back to the same date as once before.

**Cause.** That month had a remembered count, which won over the current one.

**Fix.** A clock that goes back never lowers the count. The month that it shows continues the true one, is not remembered, and hands its count back.

**Cost.** The stored counts have one more field, which earlier releases ignore.

**Test.** `clock_that_falls_back_to_one_date_repeatedly_keeps_the_count_of_the_true_month`.
