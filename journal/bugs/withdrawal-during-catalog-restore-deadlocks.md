# A withdrawal during `catalog restore` stopped the deposit's thread for good

**Found by** an independent test of publishing.

**Symptom.** `share remove`, while a restore read unreleased shards from the custodian, never returned, and neither did the restore. The custodian went on serving the file, and SIGTERM did not stop the node.

**Cause.** The restore held the lock of catalog changes while it waited for chunks from the deposit's thread. That thread took the same lock after each command of the library, only to see that the shards were loaded.
So any long change of a catalog also held up withdrawals and friends' deposits.

**Fix.** Loading the shards has its own lock, and the deposit's thread never waits for a change. The restore fetches without a lock, and takes it only to sign.

**Cost.** A restore fails, and has to be repeated, if a catalog is changed while it fetches. Otherwise it would undo that change.

**Test.** `withdrawal_does_not_wait_for_a_restore_that_waits_for_the_custodian`.
