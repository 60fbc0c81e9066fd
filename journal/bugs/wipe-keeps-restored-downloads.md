# The wipe keeps downloads that were restored without their times (ended in 0.3.0)

**Found by** an independent test of the fixes to downloads.

**Symptom.** After `cp -r`, the wipe names and keeps the restored downloads, and exits with status 1.

**Cause.** Such a copy has another inode and a later time, like [an own original that has replaced the
download](unshared-original-is-deleted.md).

**Fix.** None is possible from metadata. An attempt accepted a file that was written in place in a newer directory, or in any directory
without a creation time. It deleted own files, on exFAT and in a directory that had replaced the download's, and was undone.

**Cost.** None.

**Test.** `download_origin::known_issue_wipe_keeps_a_download_that_was_restored_without_its_times`. Copies with their times are deleted:
`edition_directory::wipe_deletes_restored_episodes_that_an_edition_has_moved`, and `directory_that_was_copied_back_to_exfat_is_wiped` in
tests/disk.
