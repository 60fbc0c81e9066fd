# The wipe succeeded after a renamed download directory was refilled

**Found by** an independent test of the fixes to downloads.

**Symptom.** The user renamed the download directory, and `get` fetched the episodes again. The wipe exited with 0, and the first copies
remained.

**Cause.** A new record replaced that of the absent file, which got a tombstone only if the content differed.

**Fix.** A record whose output directory is absent always leaves a tombstone when a new file takes its path.

**Cost.** If the directory was deleted, the wipe also counts those files as not found, for 90 days.

**Test.** `edition_directory::wipe_counts_the_episodes_of_a_renamed_download_directory_that_was_refilled`.
