# A custodian goes on serving a deleted share

**Found by** a review of the limits of deposits.

**Symptom.** After a whole shared directory or its last file was deleted, the custodian served its files and released the waiting ones.

**Cause.** An absent or empty share was taken for an absent disk.

**Fix.** A share stores its mount point. While that is mounted, an absent path or the emptied directory means that the files are deleted. A share of an earlier release
gets it at the first scan that finds one of its files.

**Cost.** Renaming a share hides its files at the custodian until the new path is shared, as renaming a directory in it does. Another empty directory at the path still
counts as an absent disk.

**Test.** `deposit_faults::deleted_share_is_withheld_and_its_only_copies_are_kept`;
`acceptance::entry_is_missing_if_its_share_is_emptied_or_deleted_on_a_disk_that_is_present` in `vesna-store`.
