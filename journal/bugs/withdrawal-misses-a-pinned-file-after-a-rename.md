# A withdrawal misses a pinned file after its directory was renamed

**Found by** an independent test of deposits.

**Symptom.** `share remove` of the renamed directory succeeded, and the custodian went on serving a pinned file that had been deleted from it.

**Cause.** That file's entry stayed at the old path.

**Fix.** When a file appears under its old name in another directory, and its old directory is gone, the library records the move for as long as entries remain there. A
withdrawal covers those former paths.

**Cost.** Moving a file out of a directory and deleting the rest counts as a rename. A directory of which no file is left cannot be recognized, and `share remove` still
reports the remaining pins.

**Test.** `acceptance::withdrawal_of_a_renamed_directory_covers_the_files_that_were_deleted_from_it` in `vesna-store`.
