# An unshared original that had replaced a download was deleted

**Found by** an independent test of the fixes of downloads.

**Symptom.** The user moved an original that no share had over its downloaded copy. Delete or the wipe deleted it.

**Cause.** The node had never seen the original, so the content alone permitted the deletion.

**Fix.** A record and its tombstone keep the modification time of the saved file. Another inode counts as that download only if it has this
time, up to rounding. Any other file has an unknown origin: Delete refuses it, and the wipe names it and fails. A first fix
accepted every later time, and a second a later file in a newer directory. Both still deleted own files.

**Cost.** Changed variants in restrictions.vesna. A tombstone has the time of its download for 90 days. A download that was copied without
its times needs `--force`, and [the wipe keeps it](wipe-keeps-restored-downloads.md).

**Test.** In `download_origin`: `unshared_original_that_has_replaced_a_download_is_named_and_kept`,
`newer_unshared_original_that_has_replaced_a_download_is_kept` and `copied_directory_is_wiped_except_for_a_file_that_was_moved_into_it`.
`wipe::own_file_in_a_newer_directory_that_replaces_a_download_is_kept`, and `newer_original_that_has_replaced_a_download_on_exfat_is_kept`
in tests/disk.
