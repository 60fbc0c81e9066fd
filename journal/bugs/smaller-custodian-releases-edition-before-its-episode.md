# A smaller custodian released an edition before its episode

**Found by** an independent test of the fixes to deposits.

**Symptom.** After a change to a custodian without quota for a waiting episode, the stable link listed that episode, which nobody served.

**Cause.** Only an edition without a serial waited for its members, and this one had its serial from the former custodian.

**Fix.** An edition with an unreleased serial waits too, and so does one whose withholding ends. A second independent test shared one more
small file, whose release passed that serial. So the ledger now records that a file did not fit, and counts it as unreleased until it is stored.

**Cost.** One optional field in the ledger.

**Tests.** `edition_that_was_stored_before_waits_for_a_member_that_does_not_fit` and
`release_of_a_later_file_does_not_include_an_edition_whose_member_does_not_fit` in `deposit::tests::schedule`.
