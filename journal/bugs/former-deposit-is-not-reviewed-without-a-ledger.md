# Without a ledger, a former custodian did not delete files that had returned

**Found by** an independent test of the [change that keeps lost recordings](former-custodian-deletes-a-file-lost-after-the-command.md),
which caused it.

**Symptom.** The publisher replaced an offline custodian, ran `deposit stop`, and unplugged the share's disk. The first custodian returned
and withheld the files. When the disk returned, it kept them until the next connection. Nothing was served or lost.

**Cause.** The end of the second deposit reset the ledger. Without one, no reading of the library was scheduled, and `Publisher::read_library`
returned before `review_remaining_files`.

**Fix.** Both also happen without a ledger, while a connected former custodian has remaining files. No format changes.

**Cost.** In that state, a change of the library also saves the empty ledger.

**Test.** `deposit::tests::former::former_deposit_ends_when_its_missing_file_returns_without_a_ledger` failed without the fix.
