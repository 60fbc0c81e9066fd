# `share remove` deleted the only copy of a missing file

**Found by** an independent test of the fixes of deposits.

**Symptom.** After `rm` of a file and `share remove` of its directory, or after an edit and that command, the custodian deleted the old
content. The command succeeded without a warning.

**Cause.** The removal took its hashes from the index, without a look at the disk. The library also marks every hash that it has ever
indexed below the path as withdrawn, and the ledger took such a mark for a command to delete.

**Fix.** A removal names only the files that are unchanged on the disk, and nothing else deletes a recording at `share remove`. A mark only
withholds. Rejected: deleting on a mark if the path still has a file of that size, since a tag edit keeps the size.

**Cost.** One `stat` for each removed file. A file that `share add --exclude` leaves out, or whose removal was not saved before a crash, is
withheld and takes quota until `deposit withdraw`.

**Test.** `deposit::tests::retractions::withdrawal_of_a_missing_file_by_its_path_keeps_the_only_copy` found no copy before.
`deposit_withdrawals::removal_before_the_next_scan_keeps_the_only_copies` covers the time before a scan.
