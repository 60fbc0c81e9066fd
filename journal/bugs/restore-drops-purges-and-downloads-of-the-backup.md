# A restore dropped the purges and the downloads of the backup

**Found by** a review of every field of the merge.

**Symptom.** After a restore over an older state, the wipe left a download that only the backup knew, and exited with 0. If the two mirrors had different secrets, the purges of one were lost, so it could copy those files again.

**Cause.** The replaced state's downloads were taken for complete. Purges are keyed hashes, and a mirror had room for one secret.

**Fix.** A download of the backup stays if its file is on disk without a record, or if its directory is absent. The mirror's state keeps each other set of purges with its secret.

**Rejected.** Keeping every download of the backup makes the wipe report each one that was deleted since as not found.

**Cost.** The restore hashes the files that it finds. The wipe reports a download of the backup whose directory the user has deleted since, or that another computer had. One that was saved directly in the mount point of an absent disk is still dropped.

**Test.** `backup::both_orders::wipe_after_a_restore_deletes_the_downloads_of_either_side`, `restore_keeps_a_download_of_the_backup_on_an_absent_disk` and `mirror::state::tests::purges_under_two_secrets_survive_merges_in_either_order`.
