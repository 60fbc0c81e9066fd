# A second request after an early backup ended a deposit that the node had never listed

**Found by** an independent test of backups and restores.

**Symptom.** The restored node asked its old custodian, which was offline, and then another. The first deleted the only copies.

**Cause.** A new ledger counted as complete.

**Fix.** A former custodian deletes only the files that the publisher knew, as [for an old
disk](stop-from-old-disk-deletes-unknown-files.md).

**Cost.** None.

**Test.** `deposit::tests::ledger::stop_from_an_old_disk_deletes_only_the_files_that_it_knows`. It needs the new storage interface, so it was not
run on the old code; the script that found the bug showed it there, and now passes.
