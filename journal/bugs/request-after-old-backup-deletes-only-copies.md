# Returning to an existing deposit deleted its files

**Found by** an independent test of backups and restores.

**Symptom.** A restored publisher that had used serials 1 to 3 elsewhere had the files with those serials deleted.

**Cause.** An unknown file with a used serial counted as withdrawn, whichever deposit had issued that serial.

**Fix.** Such a file is deleted only if a tombstone has its serial and one byte of its hash, and is otherwise withheld or adopted. The waiting
files of both deposits get new serials, or each one's releases would include the other's. A whole hash in the tombstone was rejected, since it
would prove on a seized disk what was withdrawn.

**Cost.** The ledger keeps a number and a byte for each withdrawal.

**Test.** `deposit::tests::ledger::change_to_a_deposit_with_other_serials_deletes_and_releases_nothing`. It needs the new storage interface, so
it was not run on the old code; the script that found the bug showed it there, and now passes.
