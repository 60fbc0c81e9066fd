# `deposit status` dropped the pending deletion of a removed friend

**Found by** an independent test of the operator's tools.

**Symptom.** After `deposit stop` and `friend remove` with the custodian offline, the status no longer said that the deposit remained.

**Cause.** Former custodians were listed by their names in the friend list.

**Fix.** The status also counts those that are no longer friends. The page does not show that count.

**Cost.** The line stays until they are friends again.

**Test.** `deposit_commands::status_shows_the_pending_deletion_of_a_removed_custodian`. Before, no line was printed.
