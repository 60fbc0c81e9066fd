# Tests that the rule for deleting has changed

The rule is in [download-record.md](../download-record.md). `deletion_model` checks it with random steps.

## End-to-end

| Tests | Change | Reason, and what covers it now |
| --- | --- | --- |
| `deletion::completion_that_a_crash_kept_from_the_list_keeps_its_changed_file` | Deleted | It swapped in an old `requests.vesna`, which no longer exists. The store's two tests of a crash around the rename, and the model's kills. |
| `deletion::wipe_deletes_a_download_that_is_restored_after_its_name_was_erased` | Clears the collection first, and searches the whole data directory for the episode's name | A request keeps its list. The record is in `state.vesna`. |
| `download_identity::delete_follows_downloads_that_take_the_names_of_others` | Now `delete_refuses_a_download_that_has_taken_the_name_of_another` | Swapped names are not followed. The wipe still deletes both, as before. |
| `download_identity::download_that_was_overwritten_by_another_deletes_nothing` | Without `--force`, and expects the refusal | The file is `altered`, which `--force` deletes by its definition. |
| `download_identity::other_content_of_equal_size_is_not_deleted` | The wipe counts the first file instead of naming it | Its record had lost its name. Both files still stay, with status 1. |
| `download_origin::newer_unshared_original_that_has_replaced_a_download_is_kept` | **Deleted: the behaviour has changed** | A later file with the downloaded hash at the recorded path is a download. It has the metadata of a restored one, which the wipe must delete. The manual says so. |
| `download_origin::copied_directory_is_wiped_except_for_a_file_that_was_moved_into_it`, `wipe::own_file_in_a_newer_directory_that_replaces_a_download_is_kept` | The original exists before the download | The same |
| `download_origin::known_issue_wipe_keeps_a_download_that_was_restored_without_its_times`, `edited_downloads::known_issue_own_file_is_copied_over_a_download` | Ordinary tests | Fixed |
| `download_origin::edit_that_keeps_a_backup_is_neither_offered_nor_deleted` | A copy of the edit is no longer expected to be skipped, and the wipe keeps the editor's backup | `share add` skips the path and the exact hash of a download. A copy of an edit is a new file. The backup is in a directory of the user's; the wipe still fails, and names the edit. |
| `download_origin::deleting_the_entry_of_a_found_file_starts_no_offer` | Runs no `share add` in between | A found file is the user's own, so that command accepts it. Delete still offers nothing. |
| The five other tests of `edited_downloads` | Replaced by three with `--auto` | They followed edits by inode and sketch, and relied on a share that accepts by itself. An edited and renamed download is `gone`. |
| `downloads::name_in_the_link_is_used_and_made_safe` | Deletes each file before the next request | One hash with one output directory is one request. |
| `downloads::recording_without_a_name_gets_the_extension_of_its_format` | Shares the file by name | Its malformed header is flagged. |
| `downloads::downloads_of_the_first_release_are_not_offered_and_can_be_deleted`, `secrets::wipe_deletes_the_downloads_only_if_asked` | Confirm the deletion | The record is unproven. |
| `upgrade_fb2d487`: three tests of an original, one a known issue; `upgrade_12702c6::own_file_that_is_hours_older_than_its_request_is_named_and_kept` | Merged; the other downloads need `--unproven` | Every record of those releases is unproven, which fixes the known issue. |
| `wipe::wipe_after_an_import_deletes_or_counts_the_downloads_of_the_backup` | `share add` of the directory accepts one file, not two | A backup has no entries, so a download that was in the library must be named again. |
| `wipe::lost_records_fail_the_export_and_the_wipe`, `wipe_fails_with_the_empty_records_of_a_node_without_shares` | Damage `state.vesna` | The records are there. |
| `wipe::wipe_fails_with_empty_records_and_lost_shares`, `wipe_deletes_or_names_the_downloads_that_the_intact_document_has` | Deleted | There is one file now. `download_upgrade::wipe_before_the_import_uses_the_intact_one_of_the_old_files` covers the old ones. |
| The known issues of a moved download, a restored stopped node and a starting encrypted node | Ordinary tests of the warning and of status 1 | Inherent limits, in `docs/seizure.md` |
| `wipe::known_issue_wipe_beside_a_running_0_2_0_deletes_no_download` | Deleted | It concerns an old program. |

## Store and disks

| Tests | Change | Reason, and what covers it now |
| --- | --- | --- |
| `saving`: three tests of imported files | Deleted | The store imports nothing. The upgrade tests above, and `download_upgrade`. |
| `saving`: three tests of swaps during a check | Deleted | Swaps are not followed. `download_that_is_renamed_during_checks_keeps_one_record` covers the race. |
| `saving::crash_after_the_rename_of_a_file_without_a_name_loses_nothing` | Makes the record pending, and expects no offer | It renamed a file without its record, which no crash can do. `downloads::crash_after_the_final_rename_leaves_a_completed_download` checks the offer. |
| Unit tests of `library/{downloads,saved_version,migration}.rs`, `restrictions/tombstones.rs` and `download/relocation.rs` | Deleted with their code | Time windows. `downloads_inside_the_data_directory_move_with_it` covers the last. |
| `tests/disk`: `newer_original_that_has_replaced_a_download_on_exfat_is_kept` | The original is older | As for the end-to-end test of a newer original |

## Scripts that showed the bugs of fb2d487

`kill-before-rename-loses-download` watches the size of `restrictions.vesna` to time its kills. It passes when it watches the modification time of `state.vesna` instead.

## One transaction for a deletion

The two tests of `vesna-store` that call `remove_download` now also call `commit_removals`, as the node does. Their assertions are unchanged.
