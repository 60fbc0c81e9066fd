# Sharing a subdirectory after a restore withheld its waiting collection

**Found by:** an independent test of the fixes to deposits. No file was renamed. It came with a fix after fb2d487.

**Cause.** Any change of a file's description counted as a rename, also another depth of its directory.

**Fix.** It is no rename if the custodian's digest matches any depth of the file's directory.

**Test.** `subdirectory_that_is_shared_after_a_restore_keeps_its_waiting_collection` in `crates/vesna/tests/end_to_end/deposit_withdrawals.rs`.
