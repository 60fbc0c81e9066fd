# Deleting a retracted entry deleted a current episode

**Found by** an independent test of downloads and editions.

**Symptom.** The listener deleted 01 by hand, and an edition renamed 02 to 01. Two entries had that path.

**Cause.** A request did not check the disk first, and a move did not take its new path from other requests.

**Fix.** Starting and resuming wait for the check of the saved files, as listing does. Each move releases its new path.

**Cost.** Each request costs one `stat` for each completed download, and waits up to 3 s for them.

**Test.** `edition_files::deleting_retracted_entries_keeps_the_episodes_that_took_their_names`. Before, `01.mp3` was gone.
