# Tests that the rule of requests has changed

"The model" is `crates/vesna-downloads/tests/machine/model.rs`. Names without a path are in `crates/vesna/tests/end_to_end`.

## No edited file is moved

An edited file keeps its name, its original is saved beside it, and `get` fails while a signed name has other content. A download that the user has
put in another's place counts as an edit of that one.

| Test | Now |
| --- | --- |
| machine `editions.rs`: `correction_starts_when_…`, `move_starts_when_…`, `move_that_fails_…`, `file_returns_if_a_third_edition_…`, `deletion_during_a_move_…`, `edition_completes_only_when_its_moves_are_stored`, `outdated_move_…`; node `format.rs`: `forgery_that_version_2_saved_…` | Deleted with the stored moves. The model has renames, with kills and commands in between. `each_edition_that_reuses_a_name_…` has a file that returns. |
| machine `altered_episode_gives_up_the_signed_name_…` | `edited_episode_stays_in_place_…` |
| machine `random.rs` | The model |
| `edition_files`: `moves_that_a_crash_kept_…` | `edition_renames_episodes_in_a_chain`, `kills_during_renames_…`. There is no second file that could be outdated. |
| `edition_files`: `damaged_episode_gives_up_…`, `swapped_episodes_…` | `damaged_episode_stays_…`, `swapped_episodes_stay_…` |
| `edition_files`: `episode_that_was_renamed_to_another_signed_name_…`, `episode_that_was_edited_with_a_backup_…`, `other_download_that_overwrites_…`; `edition_directory`: `edit_that_is_moved_back_…` | Deleted. The tests of the row above, and `edition_moves_no_edited_episode`, cover other content under a signed name. |
| `shared_editions::next_edition_leaves_an_accepted_edit_…` | It expects the conflict. |
| `edition_model::follower_matches_the_model_…` | As in 0.2.1, but the user renames an episode, and no longer swaps two. |
| repro `altered-file-keeps-signed-name` | It expects a truncated file to be moved, and stops at the status 1 of `get`. Its promise holds, since `get` does not succeed; `damaged_episode_stays_…` asserts that. `leads/random-editions` was not run. |

These were changed while no file at all was moved, and are again as in 0.2.1: `deleting_retracted_entries_…`, `other_file_under_the_name_of_a_new_episode_…`,
`other_file_under_the_name_of_a_deleted_episode_…`, `selection_of_other_files_…`, `correction_of_a_duplicated_episode_…`, `all_displaced_episodes_…`,
`wipe_deletes_restored_episodes_that_an_edition_has_moved`, `get_prints_no_directory_…`, `wipe_leaves_no_title_after_…`, `signed_directory::next_edition_corrects_…`,
`get_follows_the_edition_…` and `revocation::assert_genuine_episode`. The scripts `deleting-retracted-entry-deletes-other-episode`,
`new-episode-under-reused-name-is-never-fetched` and `restart-during-edition-renames-misnames-files` pass unchanged.

Since a retracted file leaves a shared directory again, `shared_editions::removed_collection_returns_…` counts two offered files after a retraction, and the second
edition of `new_episode_of_a_shared_collection_…` keeps the earlier episodes.

## No directory is followed, and a file that was deleted by hand returns only on request

| Test | Now |
| --- | --- |
| `renamed_directory_is_printed_served_and_updated`, `renamed_directory_with_a_thumbnail_cache_…`, `relisted_episode_returns_…`, `trashed_episode_stays_…`, `deleting_a_renamed_collection_erases_…`, and the known issues `collection_that_has_a_new_parent_…` and `rename_is_not_followed_…` | `renamed_directory_is_missing_until_it_is_named_…`, `next_edition_finds_a_moved_directory_…` |
| `deleted_directory_is_fetched_again`, `stable_link_restores_a_directory_…`, `next_edition_restores_a_directory_from_the_trash`, `next_edition_fetches_the_episodes_of_a_deleted_download_directory`, `directory_that_is_deleted_after_its_files_ends_the_retention` | `deleted_directory_is_missing_until_all_files_are_requested` |
| `directory_that_was_moved_down_and_back_…`, `wipe_finds_a_directory_that_was_moved_back_…`, `wipe_counts_the_episodes_of_a_renamed_…`, `renamed_episode_is_verified_without_a_holder`, `shared_editions::directory_with_one_episode_…` | They wait for `missing`, pass `--all`, or keep the episode in its directory. |
| `shared_directory_of_a_signed_collection_offers_…` | `later_episodes_of_a_shared_directory_are_offered_only_by_a_command`, by the rule of sharing |

## The list is stored, and there is one record

| Test | Now |
| --- | --- |
| machine `members_go_on_after_a_restart_while_their_collection_is_fetched_again`, `episode_that_is_deleted_from_a_list_without_fingerprints_…`; `edition_model`: `outdated_list_fetches_no_file_…`, `request_after_a_lost_list_…` | Deleted with the reload and the second record. The model has old and lost databases. |
| machine `next_edition_fetches_what_was_added_…`, `collection_goes_although_…`, the three tests of cancelled files, `running_file_that_the_next_edition_renames_…` | The model |
| machine `unsigned_update_…` (two) | `unsigned_update_fetches_the_same_whatever_was_deleted`. Deleting an unsigned collection's last file erases the collection, as before. |
| machine `removed_member_returns_when_the_collection_is_opened_again` | A declined file of an unsigned collection also needs a selection that names it. |
| machine `altered_file_can_be_deleted_…`, `deleting_an_old_request_spares_…` | The edited file is a cleared entry; the old request ends at once. |
| `kills_between_a_record_and_its_rename_…`, node `lost_request_list_is_an_error_…`, `failed_requests_of_version_1_…` | They use `state.vesna`; the last is in `vesna-migrate`. |
| repro `kill-before-rename-loses-download` | It watches `restrictions.vesna`, which is gone. `kills_between_a_record_and_its_rename_…` covers it. |
| browser `Delete counts the files that were taken off the list…` | The dialog names every file. |

## The identity of a request

| Test | Now |
| --- | --- |
| machine `chosen_name_outlives_a_restart_and_the_source` | Another name repeats the request: `hash_and_output_path_identify_a_request_…` |
| The known issues `piping_a_search_…`, `selected_signed_directory_…`, `stable_link_waits_in_…`, `paused_request_loses_…`, `request_waits_for_a_lost_edition_…` | Ordinary tests, in `search.rs`, machine `collections.rs` and `links.rs` |
| The known issue `request_without_a_rank_…` | Deleted. The importer gives such a request no link, so it keeps its edition. |
| machine `request_that_a_hash_link_shares_…`, `running_request_keeps_its_stable_link_…`, `stable_link_takes_the_edition_that_a_hash_link_requests_…` | `links.rs`; the two links have separate requests. |
| `deleted_collection_does_not_return_through_an_earlier_request` | `paused_request_for_a_stable_link_goes_on_…`. A request that the user resumes fetches what it asked for. |
| `request_for_a_replaced_edition_is_moved_after_a_restart`, `selection_from_a_shown_edition_…` | They send `stable_link` with the item, since `replace-edition` is gone. |

## Found unlisted by the review

| Test | Change |
| --- | --- |
| machine `directory_is_kept_from_another_publisher_…` | It lost its two cases that share a directory. The tests of editions and of unsigned updates have them. |
| machine `neither_a_lookup_nor_a_repetition_…`, `repeated_stable_link_takes_over_…`, `chosen_files_are_fetched_…` | Rewritten for the stored list, with the same promises |
| machine `unsigned_update_cannot_test_whether_…` | Its successor lacked the case of one common file, so it is restored unchanged. |
