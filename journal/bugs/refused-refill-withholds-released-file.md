# A refused refill withheld a released file

**Found by:** an independent test of recent fixes.

**Symptom.** A file that a returning disk had released was withheld when the publisher deleted its own copy.

**Cause.** The ledger took the refusal as proof that the file was unreleased, even without a list from the custodian.

**Fix.** It decides that only when it agrees with the custodian's list.

**Test.** `refused_refill_does_not_withhold_a_file_that_the_returning_disk_has_released`.
