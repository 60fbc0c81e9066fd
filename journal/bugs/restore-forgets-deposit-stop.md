# A restore forgot `deposit stop`

**Found by** an independent test of backups and restores.

**Symptom.** The custodian kept serving a withdrawn recording, and the status showed no custodian.

**Cause.** An import dropped the former custodians, since one of them may be the current one by now.

**Fix.** It keeps them. They delete the pending withdrawals and what the library has, and the status names one that keeps more.

**Cost.** A backup has the hashes of those withdrawals.

**Test.** `deposit_withdrawals::pending_withdrawal_survives_a_lost_ledger_and_a_backup_after_a_stop`. It fails on the old code at the lost
ledger; the script that found the bug showed the backup, and now passes.
