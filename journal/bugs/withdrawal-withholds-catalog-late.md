# `deposit withdraw` left a waiting catalog that named the file

**Found by** a review of the fix that withholds such catalogs.

**Symptom.** After `deposit withdraw` of an unreleased file, the shard with its name still waited, and the schedule could release it.

**Cause.** Only a reading of the library withholds catalogs, and the command caused none afterwards.

**Fix.** Both forms of the command read the library again before they save the ledger.

**Test.** `withdrawal_of_a_missing_file_withholds_its_catalog_at_once`.
