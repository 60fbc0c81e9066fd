# A waiting download ignored its own deposit

**Found by** an independent check of recorded requests in a mesh under faults.

**Symptom.** A custodian's download stayed `not_found` after its deposit had released the file. So did one from the own mirror after a
restart, which loads the mirror late.

**Cause.** The mirror and the deposits were read only at the start of a transfer, and a node's locators never reach it.

**Fix.** Every 3 s, a stalled transfer is restarted if it has gained such a source.

**Cost.** None.

**Test.** `download_imports::waiting_download_takes_a_file_that_its_deposit_releases`.
