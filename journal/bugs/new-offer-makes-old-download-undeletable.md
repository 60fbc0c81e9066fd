# A new offer made a download of 12702c6 undeletable

**Found by** an independent test of the fixes to downloads.

**Symptom.** From reading the code: with `share_downloads`, Delete refused such a download after a repeated `get` had indexed it again.

**Cause.** The end of the new offer was taken for the one that 12702c6 had stored, from which the origin is inferred.

**Fix.** The origin is stored before the offer changes.

**Cost.** None.

**Test.** `migration::tests::download_that_is_offered_again_is_deleted`.
