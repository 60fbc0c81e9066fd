# The wipe misses a trashed download after Delete (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** The wipe leaves a download in the trash if you have deleted its row, and exits with 0.

**Cause.** Only the wipe looks into the trash, and Delete erases the record that it needs.

**Fix.** None yet.

**Test.** `tests/known-issues/wipe_misses_a_trashed_download_after_delete.py`, expected to fail.
