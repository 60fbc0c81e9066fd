# Store tests that the allow-list changed

Paths are in `crates/vesna-store`. The new tests are in `tests/store/acceptance.rs` and `auto.rs`.

## `tests/store/restrictions.rs` is deleted

| Tests | Reason | Covered now by |
| --- | --- | --- |
| `naming_a_directory_does_not_offer_what_has_left_it`, `hidden_directory_names_stay_hidden_*`, both `download_*` | Moved, with the same assertions | The same names |
| `exclusion_survives_the_trash_a_copy_an_edit_and_a_lost_index` | An edited and renamed copy is a new file. The rest moved. | `exclusion_survives_the_trash_a_copy_and_a_lost_cache`, `edit_or_new_file_below_a_withdrawn_path_is_not_accepted` |
| `choices_outlast_their_share_for_good`, `exclusion_does_not_expire_*` | Nothing expires any more, so no clock is set. | `choices_outlast_their_share_and_name_no_file` |
| `new_recording_with_a_location_*`, `unindexed_edit_of_an_unreviewed_file_*`, both known issues of an unreviewed file | A command on a directory skips a flagged file, also in a new share. A renamed flagged file has to be named again. | `flagged_recording_is_accepted_only_when_it_is_named` |
| `withdrawn_directory_stays_withdrawn_in_a_copy_of_its_share`, `memo_stays_withdrawn_if_it_is_saved_anew_*`, the three `new_file_*needs_a_review*`, `files_beside_a_withdrawn_one_*`, `same_name_and_size_*` | They tested the guesses about private directories. Such files are pending, and a command accepts them. | `new_edited_and_renamed_files_are_pending_until_a_command_accepts_them` |
| `damaged_restrictions_stop_the_start_and_lost_ones_end_the_shares` | The file is gone. | The state database's tests of damage and loss |
| `record_of_a_download_follows_*`, both `clock_correction_*` | The records have left the library. | See `records.md`. |

## Changed answers

| Test | Change |
| --- | --- |
| `library::restart_and_moves_hash_nothing_again` | A renamed file is pending, and one whose change time differs is hashed again. Now `restart_and_renamed_directory_hash_nothing_again` and `swapped_files_are_not_offered_under_each_others_names`. |
| `library::changes_are_noticed_without_a_command` | The changed and the new file are offered only after a command. |
| `library::file_that_crashes_the_tag_parser_*`, `preview::comments_locations_*` | The files are flagged, so they are named, or `accepts_flagged` is set. |
| `sharing::any_file_or_directory_can_be_withdrawn_*` | After a rename the reason is `withdrawn_copy`, and the renamed directory needs `include`. |
| `sharing::damaged_file_is_withheld_*` | The damaged file is no longer renamed first, which would make it a new file. Accepting nothing is no error. |
| `sharing::file_that_grows_in_steps_*` | The share has `--auto`. |
| `sharing::only_recordings_are_offered_*` | A file that `--recordings-only` dropped is hashed again when it is named. |
| `sharing::share_that_appears_after_the_start_*` | It waits for the offer, which follows the directory's return by one scan. |
| `downloads::deleted_download_leaves_no_name_in_the_index` | It asks for a scan, since a command no longer scans other paths than its own. The check of `restrictions.vesna` is gone with the file. |
| `directory::node_with_only_its_identity_and_shares_indexes_again` | The shares are in `state.vesna`. No command runs, so no hashed bytes are reported; the file is served. |
| `tags::aac_file_is_read_a_bounded_number_of_times` | It expected 205 s for 200 s of audio. |

## Deleted with their code

The unit tests of `sketch.rs`, `job.rs`, `migration.rs`, `mark_set.rs` and `find_audio_range`. Two were known issues:
`copy_of_a_joined_mp3_needs_a_review_after_an_upgrade`, which is now the rule for any flagged copy, and `own_file_that_12702c6_found_*`, which
belongs to the download records. `known_issue_tag_of_a_joined_part_is_missed_if_the_xing_header_covers_it` is a limit in `docs/sharing.md`.

## Seen to fail

Each test of `acceptance.rs` and `auto.rs`, and both tests of durations, failed with at least one of 19 planted faults, except
`moved_share_is_accepted_at_its_new_path_in_either_order`, `accepted_content_is_offered_again_when_it_returns_to_its_path` and
`transaction_of_several_batches_is_stored_whole`. The tests of `vesna-migrate/tests/library.rs` were not seen to fail.

## Found unlisted by the review

| Test | Change |
| --- | --- |
| The unit tests of `restrictions/admission.rs`, `restrictions/sketches.rs` and `suspected_directories.rs` | Deleted with their code. One was the known issue of an unreviewed file that was withdrawn before an upgrade. |
| `sharing::directory_names_below_the_share_…` | It no longer checks the names between the command and its scan, since the call returns after both. |
| `library::damaged_index_or_tree_is_rebuilt`, `absent_share_is_withdrawn_…`, `collections::collection_returns_with_its_disk_…` | They wait through a command or a scan. |
| `collection::tests::limits_are_checked_…` | The first unknown version is 4, since 3 has tags. |
