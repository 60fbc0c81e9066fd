# The offered edition named a withdrawn file that had left its directory

**Found by** an independent test of deposits and mirrors.

**Symptom.** The stable link listed its name and hash until the next release.

**Cause.** The ledger compared the file's last path with the edition's directory.

**Fix.** It compares the hash with the edition's members. An edition that does not name the file now stays.

**Cost.** The ledger stores the members.

**Test.** `deposit_withdrawals::offered_edition_outlasts_a_moved_directory_and_not_a_moved_and_withdrawn_file`. It fails on the old code at an
earlier assertion; the script that found the bug showed this one, and now passes.
