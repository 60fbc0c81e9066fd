# A lost ledger forgot a pending withdrawal

**Found by** an independent test of deposits and mirrors.

**Symptom.** The file was adopted and served, although the restrictions had its content as withdrawn.

**Cause.** Only a record with an origin was compared with the restrictions.

**Fix.** Every record is. An adopted file is hidden and not deleted, since an old disk or a backup may have a withdrawal that was undone later.

**Cost.** The user deletes it with `deposit withdraw`.

**Test.** `deposit_withdrawals::pending_withdrawal_survives_a_lost_ledger_and_a_backup_after_a_stop`. Before, the search kept finding it.
