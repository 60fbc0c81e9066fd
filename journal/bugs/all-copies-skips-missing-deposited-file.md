# `download delete --all-copies` skipped the custodian's copy of a deleted original

**Found by** an independent test of the operator's tools.

**Symptom.** The command neither withdrew nor named a missing deposited file with the download's content.

**Cause.** The plan listed the custodian only for a shared download.

**Fix.** The plan also looks the hash up among the ledger's missing files.

**Cost.** The hashes of the missing files are kept twice in memory.

**Test.** `deposit_commands::deletion_of_all_copies_withdraws_a_missing_deposited_file`. Before, the file stayed released.
