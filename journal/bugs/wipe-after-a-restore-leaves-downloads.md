# The wipe after a restore left the downloads, with status 0 (a limit of the design)

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore on the same computer, `wipe --downloads` printed "deleted 0 downloads".

**Cause.** A backup had no record of where the downloads were.

**Fix.** A backup has a tombstone for each download: its output directory and keyed hashes, without its name. The restore makes a record of
each whose file it finds, and the wipe searches for the others or counts them, for 90 days. A download in the library stays a tombstone. A
running node hands its current records to the restore. A stopped node's downloads since the backup stay unknown, and nothing
tells them from the user's own files. Such a restore, and a start without restrictions.vesna, therefore leave `downloads.unrecorded.vesna`.
The wipe then says what it cannot know, and exits with status 1.

**Cost.** A backup names output directories. For 90 days after a restore on another computer, the wipe exits with status 1 for the downloads
on the old one. After any restore but that of a running node, `wipe --downloads` never exits with status 0.

**Test.** `wipe::wipe_after_an_import_deletes_or_counts_the_downloads_of_the_backup` and
`wipe::restore_of_a_running_node_keeps_its_later_downloads_for_the_wipe`. `wipe::wipe_fails_after_a_restore_that_lacks_the_later_records`.

**Relative.** An independent test of this fix added the restored download to the library, and the wipe then kept it as the user's own. Its
record had no completion, as those of earlier releases. It now gets `CompletionId::FOREIGN`:
`restored_download_that_joins_the_library_is_wiped`.

`known_issue_wipe_misses_later_downloads_after_a_restore_of_a_stopped_node` shows the open case.
