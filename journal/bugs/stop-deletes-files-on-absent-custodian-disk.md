# A change of custodian deleted an only copy that the custodian had not listed

**Found by** an independent test of deposits and mirrors.

**Symptom.** With `deposits/` mounted late, the missing file counted as lost, and the change was allowed.

**Cause.** Only files in the custodian's last list counted as only copies.

**Fix.** Every missing file that was ever stored counts, until the user withdraws it.

**Cost.** A file that is really lost must be withdrawn before a change.

**Test.** `deposit::tests::ledger::stop_is_refused_for_a_missing_file_that_the_custodian_does_not_list_now`. It needs the new storage interface,
so it was not run on the old code; the script that found the bug showed it there, and now passes.
