# An adopted edition was released without its episodes

**Found by:** an independent test of recent fixes.

**Symptom.** After a restore, a custodian whose quota did not fit the episodes released their editions. A regression of 69b23dc.

**Cause.** An adopted edition could now be sent, but the queue ignored `adopted_members`.

**Fix.** `block_files`, `has_missed_release` and the order of the queue use `iter_known_members`. The decisions that withdraw files are unchanged.

**Test.** `adopted_edition_waits_for_a_member_that_does_not_fit`.
