# A redirect was released without its edition

**Found by** an independent test of the fixes to deposits.

**Symptom.** After `publisher redirect` and `deposit release`, the stable link was dead if an episode's old version had been withdrawn, or a
new episode did not fit the quota.

**Cause.** The new key's edition was withheld for a member without a record, or stayed queued. The redirect invalidated the released one.

**Fix.** A member without a record withholds nothing if an offered edition names it under the same path. A new redirect stays queued while
an edition's successor waits for quota. A revocation never does.

**Cost.** In that state the old key stays valid until the quota is raised or an edition without the episode is made.

**Test.** `deposit::tests::schedule::withdrawn_version_that_a_released_edition_names_withholds_no_successor`.
`deposit::tests::schedule::redirect_waits_for_an_edition_whose_member_does_not_fit_and_a_revocation_does_not`.
