# After a restore, requests replaced each other

**Found by** an independent test of the fixes to downloads. No release had the bug.

**Symptom.** After each start of a restored node, the next request had the ID 0. It replaced a stored request, and deleting one collection
deleted episodes of another.

**Cause.** Two fixes that were each right met. One gave [restored downloads](wipe-after-a-restore-leaves-downloads.md) a completion with
the highest possible ID, and the other started new IDs above those of all records, which wrapped.

**Fix.** That completion has the ID 0, which no request gets.

**Cost.** None.

**Test.** `requests_after_a_restore_have_distinct_ids`.
