# The wipe misses a trashed download after Delete

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** The wipe leaves a download in the trash if you have deleted its row, and exits with 0.

**Cause.** Only the wipe looks into the trash, and Delete erases the record that it needs.

**Fix.** Delete searches the trash once for the missing, changed or unproven downloads of its command, and keeps the nameless tombstone of each one that is there. Deleting that file instead was rejected, since the plan has not shown it.

**Cost.** That tombstone stays for up to 90 days after the trash is emptied, and a wipe in that time reports one download as not found.

**Test.** `wipe::wipe_finds_a_trashed_download_whose_row_was_deleted`.
