# The wipe kept downloads that were restored with their directory (partly fixed)

**Found by** an independent test of the fixes to downloads.

**Symptom.** After `cp -r`, the wipe named and kept each episode that an edition had moved, and on exFAT all of them.

**Cause.** The fix of `bug-unshared-original-is-deleted.md` recognizes a copy by its change time, which a rename alters, and by the creation
time of its directory, which exFAT through FUSE lacks.

**Fix.** A record takes the identifier of a copy when it first sees that. Without a creation time, the earlier fix is undone: leaving a
whole restored disk is worse than deleting a file with the path and the content of a download. A copy whose change time was altered before
the node saw it is still named and kept.

**Cost.** Without creation times, a newer original that was moved over a download is deleted again.

**Test.** `edition_directory::wipe_deletes_restored_episodes_that_an_edition_has_moved`, and
`directory_that_was_copied_back_to_exfat_is_wiped` in tests/disk. `known_issue_wipe_keeps_a_restored_download_whose_mode_was_set_later` and
`known_issue_newer_original_that_has_replaced_a_download_on_exfat_is_deleted` show the rest.
