# After a restore, daily episodes waited behind a scheduled one

**Found by** an independent test of an archivist's work.

**Symptom.** A publisher gave an episode a time 20 days ahead, lost the disk, and restored an earlier backup. Every new edition named that episode, so the custodian held them all.

**Cause.** The library took the withdrawals from the manifest that the custodian returned, and not the release times.

**Fix.** Each waiting recording whose time only the manifest has gets a publication, like one from a backup. This also repairs an old disk.

**Cost.** None.

**Test.** `backup::catch_up::restored_publisher_takes_a_later_release_time_from_the_manifest`.
