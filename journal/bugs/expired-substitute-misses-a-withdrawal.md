# A disk that returned after 30 days served a withdrawn file

**Found by** an independent test of deposits.

**Symptom.** A waiting file did not fit while the custodian lacked its disk. After day 30 it arrived under a new serial, and was released
and withdrawn. The disk then returned while the publisher was offline, and served it. So did a file that a restored publisher had shared
again and withdrawn.

**Cause.** After 30 days, a deleted file is recognized by its serial, and the disk had another. `Session::poll_request` sent
`WithholdAbsent` before a new serial only if `may_lack_disk`, which ends after 30 days, and only if the ledger knew the old serial.

**Fix.** It is sent to each custodian that answers it. A ledger that replaces a lost one sends it before each new file.

**Cost.** After a restore, one more round trip for each new file. An absent disk withholds such a file instead of deleting it, until the
publisher connects. The ledger has the optional field `is_replacement`.

**Tests.** `disk_that_returns_after_30_days_withholds_a_withdrawn_file_that_had_not_fitted` and
`disk_that_returns_after_30_days_withholds_a_file_that_a_restored_publisher_withdrew`.
