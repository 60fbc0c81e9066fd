# `download delete` deleted the custodian's copy without `--all-copies`

**Found by** an independent test of deposits and mirrors.

**Symptom.** Deleting a download that had been added to the library deleted its last copy.

**Cause.** The deletion removes the file's own share, and an absent share counted as a withdrawal.

**Fix.** Only a command withdraws. See [the ledger's rules](../deposit-ledger.md).

**Cost.** None.

**Test.** `deposit_withdrawals::deletion_of_a_shared_download_leaves_its_deposited_copy`. Before, the file never became missing.
