# A correction in one programme takes the link of another offline

**Found by** an independent test of the fixes to publishing.

**Symptom.** After `publisher redirect` and a correction in one programme, a withdrawal in another took that one's link offline until the next release.

**Cause.** The redirect took its editions with it, but not the corrections for which they waited.

**Fix.** It takes those too. Still open: a programme with a deleted episode holds the redirect back until `collection create`.

**Cost.** A correction can appear before the weekly release. The custodian needs this release.

**Test.** `deposit_editions::correction_in_another_programme_does_not_hold_back_the_redirect_that_a_withdrawal_needs`.
