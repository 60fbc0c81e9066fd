# A withdrawal misses a pinned file after its directory was renamed

**Found by** an independent test of deposits.

**Symptom.** `share remove` of the renamed directory succeeded, and the custodian went on serving a pinned file that had been deleted from it.

**Cause.** That file's entry stayed at the old path.

**Fix.** When a file appears under its old name in another directory, and its old directory is gone, the library records the move for as long as entries remain there. A
withdrawal covers those former paths.

**What failed.** The first form also took one file that was moved out of a deleted directory for a rename, and so hid only copies, which
`deposit_origins::removal_of_another_directory_keeps_the_files_of_a_deleted_directory_served` forbids. The present rule is in
[the entry for its second failure](withdrawal-of-a-directory-hides-unrelated-pinned-files.md).

**Cost.** A directory of which no file is left cannot be recognized, and `share remove` still reports the remaining pins.

**Test.** `acceptance::withdrawal_of_a_renamed_directory_covers_the_files_that_were_deleted_from_it` in `vesna-store`.
