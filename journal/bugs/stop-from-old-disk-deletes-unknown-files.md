# `deposit stop` from an old disk deleted files that the disk did not know

**Found by** the review of deposits, which left it open.

**Symptom.** The custodian deleted later files, which may have been the only copies.

**Cause.** *End* deleted the whole deposit.

**Fix.** The publisher lists a former custodian's deposit first. It deletes the serials that it knew at the command, its withdrawals, and content
that it has. It sends *end* only if nothing else is left, and otherwise says so. This needs no change at the custodian. Refusing the command
until the custodian connects was rejected, since that one may be gone.

**Cost.** The unknown files stay served until the user asks that custodian again.

**Test.** `deposit::tests::ledger::stop_from_an_old_disk_deletes_only_the_files_that_it_knows`. It needs the new interface, and was not run on
the old code.
