# A missing file kept directory names that its share had hidden

**Found by** an independent test of deposits and mirrors.

**Symptom.** After `--no-directory-names`, a search for the directory found a deleted file.

**Cause.** Only files that the library listed were described again.

**Fix.** A missing file's directory is cut to the depth that its share allows now.

**Cost.** None.

**Test.** `deposit_withdrawals::missing_file_loses_the_directory_names_that_its_share_hides`. Before, the search kept finding it.
