# A restore forgot pending withdrawals

**Found by** an independent test of the fixes of deposits.

**Symptom.** A share was removed, a hash withdrawn or a file edited while the custodian was offline. After a restore from a later backup, or
without the ledger, the custodian went on serving it.

**Cause.** Only the ledger had what the custodian was still to delete or withhold, and a backup has no ledger.

**Fix.** Each save of the ledger also brings `retracted_hashes` in the choice up to date, which is stored twice and is in the backup. A node
without its ledger withholds those files when the custodian's list arrives. It deletes none, because the backup may be older than a decision
to share one again.

**Cost.** Two more flushed writes when the set changes. A backup has the hashes of the retractions that were pending at its time.

**Test.** `deposit::tests::retractions::pending_retraction_survives_two_losses_of_the_ledger` found the file offered before.
`deposit_withdrawals::backup_has_the_pending_removal_of_a_share` uses a real backup.
