# The wipe succeeded after the restore of a backup without records

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The page restored a backup of an earlier release, or from before the first start, over a new identity. `wipe --downloads` left
the earlier downloads, with status 0.

**Cause.** `merge_downloads` took a backup without restrictions for one of the running node.

**Fix.** Only equal keys show that. Any other restore leaves `downloads.unrecorded.vesna`.

**Cost.** The wipe also fails if such a backup was the running node's own.

**Test.** `wipe::wipe_fails_after_the_page_has_restored_a_backup_without_records`.
