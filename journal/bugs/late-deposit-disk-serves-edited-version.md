# A custodian's disk that was mounted late served the old version of an edited file

**Found by:** an independent test of deposits across restores. It came with the loading of late copies, after fb2d487.

**Cause.** The custodian noticed a changed deposit by its number of files, which was the same after the mount. So the publisher was not told.

**Fix.** It also compares the store's count of lost and found copies, which now counts every loaded file, and not only a changed usage.

**Test.** `disk_that_is_mounted_late_does_not_keep_an_old_version_served` in `crates/vesna/tests/end_to_end/deposit_faults.rs`.
