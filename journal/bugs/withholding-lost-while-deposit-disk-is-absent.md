# A custodian's returning disk served or released files that were edited, excluded or deleted in its absence

**Found by:** an independent test of the fixes to deposits. The publisher's status was complete. After it went offline and the disk
was mounted, strangers found an excluded file, and a deleted one that had never been released.

**Cause.** Only a *commit* withheld a file, and only one that the custodian listed. A file that has left the library cannot be sent again.

**Fix.** The custodian's report says whether it may lack its disk. The publisher then sends the hashes of such files, which join the
[record of retractions](withdrawal-confirmed-while-deposit-disk-is-absent.md).

**Cost.** One byte in the report and one request, so both nodes need this version. A custodian that sets the byte falsely learns the hashes of
withheld files that were deposited before.

**Test.** `files_that_only_the_absent_disk_has_are_withheld_when_it_returns` in `crates/vesna/tests/end_to_end/deposit_faults.rs`.
