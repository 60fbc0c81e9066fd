# Delete with all copies left an absent own file shared

**Found by** an independent test of downloads and editions.

**Symptom.** When its disk returned, a stranger could fetch the file.

**Cause.** Only the own files that were offered at that moment were withdrawn.

**Fix.** Every own file with the content is withdrawn, also one that awaits a review.

**Cost.** None.

**Test.** `download_identity::deleting_all_copies_withdraws_an_own_file_that_is_absent`. Before, the file was offered again.
