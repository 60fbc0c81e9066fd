# After a restore, `share remove` left deleted files served (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** A released file was deleted before a restore. The directory was shared again, and removed or its names hidden. A stranger
still fetched the file, or found it by its directory.

**Cause.** An adopted file has no origin, so no path matches it.

**Failed attempt.** It got an inferred path in the directory, or else the share, to which at least as many adopted files had returned as
were missing. That [assigned the files of a lost disk to another share](inferred-origins-change-other-files.md), and was undone.

**Open.** The state equals that of a publisher who has lost a disk, whose archive must stay served. Only paths in the backup could tell
them apart. The manual says to check `deposit files` and to run `deposit withdraw HASH`.

**Tests.** `known_issue_removal_after_a_restore_skips_the_missing_files_of_its_directory`,
`known_issue_restored_share_shows_the_directory_name_of_its_missing_file` and
`known_issue_removal_after_a_restore_skips_a_majority_of_missing_files`. `removal_of_one_recovered_file_keeps_the_archive_served` limits any fix.
