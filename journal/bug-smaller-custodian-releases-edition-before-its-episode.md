# A smaller custodian released an edition before its episode

**Found by** an independent test of the fixes to deposits.

**Symptom.** After a change to a custodian without quota for a waiting episode, the stable link listed that episode, which nobody served.

**Cause.** Only an edition without a serial waited for its members, and this one had its serial from the former custodian.

**Fix.** An edition with an unreleased serial waits too.

**Cost.** None.

**Test.** `deposit::tests::schedule::edition_that_was_stored_before_waits_for_a_member_that_does_not_fit`.
