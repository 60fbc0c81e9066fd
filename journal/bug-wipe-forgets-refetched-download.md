# The wipe forgets a moved download that was fetched again (open)

**Found by** an independent test of the fixes to downloads.

**Symptom.** A download is moved far away, and fetched again to the same path. The wipe exits with status 0, and the first copy remains.

**Cause.** `update_tombstone` drops the tombstone of a path when the same content is saved there.

**Fix.** None was tried. Keeping the tombstone would also fail the wipe for 90 days after any file was deleted by hand and fetched again.

**Cost.** None.

**Test.** `known_issue_wipe_forgets_a_moved_download_that_was_fetched_again`.
