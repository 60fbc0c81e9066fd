# Hiding directory names deleted the released edition

**Found by** an independent test of the fixes to deposits.

**Symptom.** After `--no-directory-names` and then `--directory-names`, the stable link was dead if a later edition waited or an episode had
been deleted. Sharing a subdirectory first, after a lost list of shares, did the same.

**Cause.** Any withheld edition with a successor was deleted, and the withholding of an edition that the library did not list never ended.

**Fix.** A withheld edition that was released is kept until its successor is released, unless a member was withdrawn. `needs_offer` in the
ledger has it offered again.

**Cost.** The edition is withheld while only a subdirectory is shared. It stays withheld while a member is renamed, since the old path may
have the name that was hidden.

**Test.** `deposit_withdrawals::superseded_collection_is_offered_again_with_its_directory_names`.
