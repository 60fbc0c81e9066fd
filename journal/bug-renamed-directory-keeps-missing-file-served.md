# `share remove` of a renamed directory left its deleted files served (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** A released file was deleted, and its directory or share was renamed. After `share remove` or `--no-directory-names`, a
stranger still fetched it, or found it by the old directory name.

**Cause.** The origin of a missing file did not follow a rename.

**Fix.** When a deposited file moves and its old directory no longer exists, the missing files there get an inferred path
(`ledger/paths.rs`). It counts for removals, exclusions and hidden names, and never deletes. Without the check of the old directory,
the removal of one moved file could withhold a whole archive.

**Open.** Nothing shows the rename of a directory that has only missing files, and a move to another disk looks like a copy. That needs
identifiers of directories in the index. A rename alone does not change the description of a missing file.

**Cost.** The ledger has the optional field `inferred_origin`. To move a file out and delete its directory counts as a rename.

**Tests.** `removal_of_a_renamed_directory_withholds_its_missing_file`, `renamed_share_hides_the_directory_name_of_its_missing_file`,
`removal_of_a_moved_file_keeps_the_missing_files_of_its_former_directory` and
`known_issue_removal_skips_a_renamed_directory_that_has_only_missing_files`.
