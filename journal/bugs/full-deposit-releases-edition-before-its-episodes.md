# A full deposit released an edition before its episodes

**Found by** an independent test of scheduled releases.

**Symptom.** The quota had no room for new episodes, but for their editions. Those were released, so the stable link listed episodes that
nobody served and that were not due.

**Cause.** The queue skipped the files that were too large, and kept the editions that name them.

**Fix.** A new edition stays queued while one of its members does not fit. After a refusal, the publisher reads its unreleased shards. One that
lists a refused recording stays queued with its catalog, unless that edition withdraws a file or has a new key.

**Cost.** One file that never fits keeps the later editions of its collection or catalog queued, even if others offer that file.

**Tests.** `deposit::tests::schedule::edition_waits_for_a_member_that_does_not_fit`.
`catalog_waits_for_a_recording_that_exceeds_the_quota` and `catalog_with_a_withdrawal_waits_for_no_recording` in `deposit_withdrawals`.
