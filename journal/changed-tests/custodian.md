# Tests of deposits that changed with the manifest

The files are in `crates/vesna/tests/end_to_end`. `deposit_faults.rs`, `deposit_withdrawals.rs`, the model and the disk tests are in
[another list](manifest.md).

## The rule changes the right answer

| Test | Before | Now |
| --- | --- | --- |
| `deposits::later_file_waits_for_its_release_and_only_a_withdrawal_removes_one` | A withdrawal deleted the collection. The collection of an absent share was missing. | The collection is signed again and stays released. The library keeps it while the share is absent. |
| `deposit_commands::release_right_after_a_rename_releases_the_file` | A rename was followed. | A renamed file is pending. Replaced by `moved_file_is_hidden_until_it_is_accepted_and_then_keeps_its_state` and `release_right_after_an_accepted_move_releases_the_file`. |
| `deposit_commands::release_right_after_a_replacement_withholds_the_original`, `file_that_is_rewritten_with_the_same_content_is_not_withheld` | The command hashed a file that was open for writing. | It may be refused until the file is closed and read. The final states are the same. |
| `deposit_commands::removal_of_a_deleted_path_…`, `removal_of_a_deleted_directory_…`, and `deposit_missing_files` in `deposit_origins` | A deleted file stayed served. | It is hidden, so the tests pin it first and check the same results. |
| `deposit_commands::deletion_of_all_copies_withdraws_a_missing_deposited_file` | The deleted file counted as released. | It is withheld, and the test counts the custodian's copies. |
| `deposit_commands::stop_is_refused_while_an_offered_edition_names_a_withdrawn_file` | The user had to make the collection again. | The withdrawal does that. `stop_serves_no_edition_that_names_a_withdrawn_file` checks what a listener gets. |
| `deposit_origins`: the helpers that rename or move | A rename was published at once. | They run `share accept`. |
| `deposit_origins::restore_publisher` | It moved the share before the backup. | The share stays at its path, which the manifest has. A share at a new path is a new share: `removal_after_a_restore_reaches_only_the_files_from_its_path`, which also replaces `removal_of_one_recovered_file_keeps_the_archive_served`. |
| `deposit_origins::catalog_that_names_a_file_withdrawn_before_its_release_is_withheld` | Its last step withdrew a released file, which held nothing back. | A list is not released while an own file in it is hidden, so that step is gone. `deposit_reports` checks the advice for that case. |
| `deposit_origins`: the three tests of a withheld catalog | A catalog waited until its deleted file was withdrawn, and a withheld edition gave way to the next. | It is withheld as soon as the file is missing, and each withheld edition is counted until `catalog remove`. |
| `mirror_faults::restored_maintainer_continues_from_the_edition_that_waits_at_its_custodian` | A shard counted as a missing file. | Only its catalog does, since the shard is deleted with that. |
| `catalog_integrity::no_copy_is_purged_as_unlisted_before_the_new_catalog_is_found` | It appended a digit to a link to name another catalog. | A link ends in a checksum, so it builds the link from the key. |
| `backup::backup_has_the_custodian_that_a_start_would_restore` | It deleted the duplicates of `custodian.vesna`. | Those files are gone. `backup_of_a_stopped_publisher_has_its_custodian` keeps the rest. |

## Scripts that showed the bugs of fb2d487

Of the 28 that use a deposit, 21 pass unchanged. Five more pass with the change below.

| Script | Change |
| --- | --- |
| `absent-disk-splits-the-backlog` | Files are committed in batches, so it waits for the first sent bytes, and not for three waiting files. |
| `file-moved-to-another-share-is-deleted-and-sent-again`, `renamed-and-edited-file-keeps-old-version-served`, `superseded-edition-names-moved-and-withdrawn-file` | The moved file is accepted by `share add`. |
| `reused-file-name-deletes-only-deposited-copy` | The file is pinned before its deletion, and the new one is accepted. |
| `released-file-is-withheld-after-offline-deletion` | Obsolete: a deleted file is withheld by the rule. |
| `lost-share-list-deletes-the-whole-deposit` | Obsolete: it damages `shares.vesna`. The tests of a restore cover a library without shares. |

## Known issues that became ordinary tests

| Line | Former `known_issue_` test | Now |
| --- | --- | --- |
| 64 | `removal_of_a_renamed_directory_skips_its_missing_file`, `removal_skips_a_renamed_directory_that_has_only_missing_files`, `renamed_share_shows_the_directory_name_of_its_missing_file` | `deleted_file_stays_hidden_whatever_happens_to_its_directory` |
| 65 | `removal_after_a_restore_skips_the_missing_files_of_its_directory`, `removal_after_a_restore_skips_a_majority_of_missing_files`, `restored_share_shows_the_directory_name_of_its_missing_file` | `removal_after_a_restore_withholds_the_pinned_files_of_its_directory`, `removal_after_a_restore_reaches_only_the_files_from_its_path`, `restored_share_that_hides_directory_names_withholds_its_pinned_file` |
| 66 | `catalog_names_a_file_deleted_before_its_release` | `catalog_that_names_a_file_deleted_before_its_release_is_withheld` |
| 69 | `deleted_file_stays_waiting_during_long_hashing` | `deleted_file_is_withheld_during_long_hashing` |
| 70 | `file_is_replaced_and_renamed_between_two_scans` | `file_that_is_replaced_and_renamed_between_two_scans_is_withheld` |
| 72 | `original_that_is_edited_after_a_stop_cannot_be_withdrawn` | `original_that_is_edited_after_a_stop_can_be_recovered_and_withdrawn` |
| 150 | `release_skips_a_file_that_was_just_copied_and_deleted` | `release_right_after_an_accepted_move_releases_the_file`. A copy that no command has accepted is pending. |
