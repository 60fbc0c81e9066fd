# A restore over one damaged page dropped intact withdrawals

**Found by** an independent test of the state database.

**Symptom.** One page of `state.vesna` was damaged while the node ran. After a restore from the page, `share add` offered every file that was withdrawn since the backup.

**Cause.** The merge read the replaced state by SQL, and a scan ends at the first damaged page.

**Fix.** A restore first salvages the database, as a start does.

That still lost a withdrawal on the damaged page itself, without a report. So a running node now passes its withdrawals, hidden directories and release times to the restore from memory.

**Limit.** If the node was stopped or restarted after the damage, nothing has that withdrawal. The restored node then keeps the report that tells the user to repeat it.

**Tests.** `backup::replacement::restore_keeps_the_withdrawals_behind_a_damaged_page` and `restore_keeps_the_withdrawals_of_a_damaged_page_or_reports_their_loss`.
