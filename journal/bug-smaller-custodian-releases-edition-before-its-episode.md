# A smaller custodian released an edition before its episode (partly fixed)

**Found by** an independent test of the fixes to deposits.

**Symptom.** After a change to a custodian without quota for a waiting episode, the stable link listed that episode, which nobody served.

**Cause.** Only an edition without a serial waited for its members, and this one had its serial from the former custodian.

**Fix.** An edition with an unreleased serial waits too.

**Cost.** None.

**Test.** `deposit::tests::schedule::edition_that_was_stored_before_waits_for_a_member_that_does_not_fit`.

An independent test of this fix shared one more small file. Its release moves `released_serial` past the edition's, which is then released
without its episode. No test shows that yet.
