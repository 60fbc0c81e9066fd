# A custodian's disk that was once empty got no withdrawal from its absence

**Found by:** an independent test of the fixes to deposits. After the mount, strangers found a recording whose withdrawal was confirmed.

**Cause.** An empty disk cannot be told from a mount point, so it got the marker of a substitute. Retractions were applied only to a directory without it.

**Fix.** They are applied to whichever directory is opened, and before the record expires. The marker only decides whether the record stays.

**Test.** `replacement_disk_gets_the_withdrawals_from_its_absence` in `crates/vesna/tests/end_to_end/deposit_faults.rs`.
