# The current edition named a file that `deposit withdraw` had deleted

**Found by** a randomized model test of deposits, on 3 of 16 seeds.

**Symptom.** A member of a waiting edition was deleted or edited, and then withdrawn. The next release published the edition with its name and hash.

**Cause.** The library goes on listing an incomplete edition, and the ledger took back only editions that it no longer listed.

**Fix.** The custodian withholds such an edition until the member returns or a successor replaces it. A released one stays if the file
has a new version at the same path, or each correction would end the stable link until the next release.

**Cost.** Withdrawing a deleted episode takes its released collection off until the next edition is released.

**Test.** `deposit::tests::ledger::current_edition_that_names_a_withdrawn_missing_file_is_withheld_until_that_returns`. Without the
withholding, the custodian offered the second edition.
