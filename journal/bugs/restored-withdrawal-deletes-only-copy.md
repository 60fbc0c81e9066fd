# A restore deleted the only copy of a file that was shared again

**Found by:** an independent test of the operator's tools.

**Symptom.** A backup had a withdrawal that the custodian had not confirmed. The file was later shared again. The restore after a lost disk deleted the custodian's copy.

**Cause.** An unconfirmed withdrawal beat every row of the custodian's.

**Fix.** If it is from the backup, and the custodian's row has a later readmission, the copy is hidden and kept. A withdrawal after the restore still deletes it.

**Cost.** An old disk image is not noticed as a restore, so its unconfirmed withdrawal still deletes the copy.

**Tests.** `unconfirmed_withdrawal_in_a_backup_deletes_no_copy_that_was_shared_again` in `crates/vesna-deposit/tests/protocol/cases/recovery.rs`.
