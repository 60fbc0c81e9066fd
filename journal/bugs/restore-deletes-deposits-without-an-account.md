# A restore deleted the deposits of a lost database

**Found by** an independent test of the operator's tools.

**Symptom.** A custodian started without its damaged database and restored its backup in the page. All of `deposits/` was deleted, with a publisher's only copy.

**Cause.** A restore was a wipe and a creation, and its guard read only the database.

**Fix.** [A restore commits by one rename](../restore-by-rename.md), and never touches the copies. It also takes the keys in `deposit-recovery.vesna`.

**Cost.** None.

**Test.** `backup::replacement::restore_keeps_the_deposits_of_a_lost_database`.
