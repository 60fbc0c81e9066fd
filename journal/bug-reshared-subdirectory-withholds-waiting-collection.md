# Sharing a subdirectory after a restore withheld its waiting collection (open)

**Found by:** an independent test of the fixes to deposits. No file was renamed. It came with a fix after fb2d487.

**Cause.** Any change of a file's description counted as a rename, also another depth of its directory.

**Fix.** None. Accepting any depth of the file's directory was built and undone: the ledger cannot tell that from
[hidden names](bug-hidden-directory-names-are-released.md), which it then released.

**Test.** `known_issue_subdirectory_that_is_shared_after_a_restore_withholds_its_waiting_collection` in `crates/vesna/tests/end_to_end/deposit_withdrawals.rs`.
