# `share remove` of a renamed directory left its deleted files served (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** A released file was deleted, and its directory or share was renamed. After `share remove` or `--no-directory-names`, a
stranger still fetched it, or found it by the old directory name.

**Cause.** The origin of a missing file does not follow a rename.

**Failed attempt.** When a deposited file moved and its old directory no longer existed, the missing files there got an inferred path, which
counted for removals, exclusions and hidden names. That cannot tell a rename from a move of one file and a deletion of the rest, so it
[erased descriptions and withheld other archives](inferred-origins-change-other-files.md). It was undone.

**Open.** A fix needs identifiers of directories in the index, which exFAT and a move to another disk do not preserve. The manual says to
check `deposit files` and to run `deposit withdraw HASH`.

**Tests.** `known_issue_removal_of_a_renamed_directory_skips_its_missing_file`,
`known_issue_renamed_share_shows_the_directory_name_of_its_missing_file` and
`known_issue_removal_skips_a_renamed_directory_that_has_only_missing_files`.
`removal_of_a_moved_file_keeps_the_missing_files_of_its_former_directory` limits any fix.
