# An edit after a restore left the old version served

**Found by** an independent test of the fixes of deposits.

**Symptom.** A file was edited between a restore and the first connection to the custodian. The old version was adopted as released. A
waiting file that was deleted in that time was not withheld either.

**Cause.** The ledger dropped the record of a vanished file that it had never sent, although without its list any file may be stored.

**Fix.** It keeps all records until the list arrives, and only then decides whether a deleted file was released.

**Cost.** None.

**Test.** `deposit::tests::retractions::changes_between_a_restore_and_the_list_apply` found the old version offered and nothing withheld
before.
