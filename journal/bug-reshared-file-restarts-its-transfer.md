# A file that is shared again restarts its transfer on a replaced disk (open)

**Found by** an independent test of the fixes of deposits.

**Symptom.** The file had been withdrawn while the custodian ran without its former disk. A restart of the custodian during the new transfer
deleted the partial copy.

**Cause.** By reading: the recorded deletion also matches a partial copy, and only the commit clears it.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** None yet.
