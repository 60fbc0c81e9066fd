# A full deposit released an edition before its episodes (partly fixed)

**Found by** an independent test of scheduled releases.

**Symptom.** The quota had no room for new episodes, but for their editions. Those were released, so the stable link listed episodes that
nobody served and that were not due.

**Cause.** The queue skipped the files that were too large, and kept the editions that name them.

**Fix.** A new edition stays queued while one of its members does not fit. A catalog waits only for its shards, since the ledger does not
know the recordings that it lists.

**Cost.** One file that never fits keeps every later edition of its collection queued.

**Test.** `deposit::tests::schedule::edition_waits_for_a_member_that_does_not_fit`.
`known_issue_catalog_is_released_before_a_recording_that_exceeds_the_quota` shows the open case.
