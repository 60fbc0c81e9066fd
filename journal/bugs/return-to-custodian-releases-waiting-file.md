# A return to an earlier custodian released a waiting file

**Found by** an independent test of the fixes of deposits.

**Symptom.** A custodian missed `deposit stop`. After a time with another one, the publisher chose it again, and a waiting file was served
on its arrival.

**Cause.** The stop had started new serials, and the file's was below the one up to which that custodian had released. Only a listed file
with an unknown serial made the ledger renumber.

**Fix.** It also renumbers if the custodian has released more than was due at the change. After a change it always asks for the list, since
an empty deposit has the expected digest.

**Cost.** One list for each change of custodian.

**Test.** `deposit::tests::retractions::return_to_a_custodian_that_missed_the_stop_releases_no_waiting_file` found the file offered before.
