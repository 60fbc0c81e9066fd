# A restore over one damaged page dropped intact withdrawals

**Found by** an independent test of the state database.

**Symptom.** One page of `state.vesna` was damaged while the node ran. After a restore from the page, `share add` offered every file that was withdrawn since the backup.

**Cause.** The merge read the replaced state by SQL, and a scan ends at the first damaged page.

**Fix.** A restore first salvages the database, as a start does.

**Limits.** A withdrawal that was on the damaged page itself is lost, and the restored node does not report the damage.

**Test.** `backup::replacement::restore_keeps_the_withdrawals_behind_a_damaged_page`.
