# The wipe forgot a moved download that was fetched again

**Found by** an independent test of the fixes to downloads.

**Symptom.** A download was moved far away, and fetched again to the same path. The wipe exited with status 0, and the first copy remained.

**Cause.** `update_tombstone` dropped the tombstone of a path when the same content was saved there.

**Fix.** Whenever a new file is saved at a path, the download that had it keeps a tombstone under its identity.

**Cost.** The wipe also counts a download that was deleted by hand and fetched again, for 90 days, as it does one that was not fetched
again.

**Test.** `wipe::wipe_counts_a_moved_download_that_was_fetched_again` and
`wipe_deletes_both_copies_of_a_download_that_has_returned_after_it_was_fetched_again`.
