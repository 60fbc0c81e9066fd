# `deposit request` withheld a public edition

**Found by** an independent test of the fixes to deposits.

**Symptom.** A stable link died at `deposit request` if an episode had been renamed or deleted before.

**Cause.** No file of a new deposit is released, so the change counted as a retraction before the release.

**Fix.** A request without a former custodian records those members as `exempt_hashes` of each offered collection. Later changes and hidden
names still withhold it.

**Cost.** An optional field in the ledger.

**Test.** `deposit::tests::schedule::edition_that_was_public_before_the_request_is_released_despite_a_rename_or_a_deletion`.
