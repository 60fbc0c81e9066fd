# A custodian that woke from sleep released a deleted file

**Found by** an independent test of scheduled releases.

**Symptom.** The custodian was paused over a release time, and the publisher deleted a waiting episode. On resuming, the custodian released
it at once.

**Cause.** It had not yet noticed that its links were dead, and only a new link started the 30 s for withdrawals.

**Fix.** A check that is more than 5 s late starts them too. The deposits use the clock that runs during a suspension. A real suspension was
not run, only a stopped process.

**Cost.** A release that falls on a stall of the disk is 30 s late.

**Test.** `deposit::tests::schedule::resumed_custodian_learns_of_a_withdrawal_before_its_overdue_release`.
