# A former custodian's old disk served an ended deposit for good

**Found by** an independent test of deposits and mirrors.

**Symptom.** A stranger fetched a withdrawn file from it.

**Cause.** The publisher forgot a former custodian at its first confirmation.

**Fix.** It keeps them, and lists and ends the deposit on every connection. It deletes only the serials of that time, since its own disk may be
the old one.

**Cost.** The publisher's disk names its former custodians, and each connection to one has two more requests.

**Test.** `deposit::tests::ledger::ended_deposit_is_ended_again_when_an_old_disk_brings_it_back`. It needs the new storage interface, so it was
not run on the old code; the script that found the bug showed it there, and now passes.
