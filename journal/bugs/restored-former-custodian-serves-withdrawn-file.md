# After a restore, a former custodian went on serving a withdrawn file

**Found by:** an independent test of deposits across restores. The custodian was offline from before the change until after the restore.

**Cause.** A restored node lets a former custodian delete only the library's files and the withdrawals from before the change.

**Fix.** It also withholds there what the record of left-out files or the ledger shows as taken back, and then the collections that the library
lacks. It lists that deposit again after each retraction. Adding every later withdrawal to the former custodian's record was rejected: the
disk would name them for as long as that friend stays away.

**Test.** `former_custodian_of_a_restored_publisher_withholds_what_was_taken_back_after_the_change` in
`crates/vesna/tests/end_to_end/deposit_faults.rs`.
