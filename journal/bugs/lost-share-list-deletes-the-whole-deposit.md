# A lost list of shares deleted the whole deposit

**Found by** an independent test of deposits and mirrors.

**Symptom.** Going on without a damaged `shares.vesna` or `restrictions.vesna` deleted every copy within 3 s.

**Cause.** "No share covers this path" counted as a withdrawal. So did a collection that `collections.vesna` no longer had.

**Fix.** `share remove` and `collection remove` pass what they name to the ledger, which saves it before they reply. See [the ledger's
rules](../deposit-ledger.md).

**Cost.** If the ledger cannot be saved, `is_saved` is false. A crash before the reply can leave a removed share's files served and shown as
missing.

**Test.** `deposit_withdrawals::lost_documents_of_the_library_delete_nothing`. Before, 0 of 3 files were left.
