# Tests of sharing and own collections that the allow-list changed

End-to-end tests are in `crates/vesna/tests/end_to_end`. "The model" is `model::library_agrees_with_the_model`.

## An edit or a new file is pending, and a command on its directory accepts it

These ran `share add radio` after an edit, and expected a heuristic to withhold the result. That command now accepts it, by the rule. Without a
command it is pending: `pending::edit_or_excerpt_of_a_withdrawn_file_is_pending_wherever_it_is_saved`,
`new_edited_and_renamed_files_wait_for_one_command`, and the model.

| File | Deleted |
| --- | --- |
| `similar_files.rs` | The whole file: audio sketches. Two tests moved to `withdrawals.rs`: `repeated_withdrawal_stops_an_approved_copy_or_hard_link`, and `copy_is_reported_as_left_out_only_while_it_is_not_offered`, whose copy now needs a command. `known_issue_added_jingle_unshares_an_accepted_cut` became `pending::accepted_edit_of_a_withdrawn_file_stays_offered`. Its tests of a deleted download's marks and copies tested `restrictions.vesna`. |
| `withdrawals.rs` | Every test named `resaved_*` or `*_needs_a_review*`; `withdrawn_copy_stays_withheld_through_edits_in_its_quiet_period`; both `*_between_two_saves`; `unread_edit_below_4_kib_*`; `copy_of_a_withdrawn_directory_withholds_no_edit_and_no_file_elsewhere`; the known issues of an edit below 1 KiB, a slow copy and an unknown format, whose files are in the new test. `withdrawn_file_stays_left_out_after_an_edit_and_a_move` lost its edit. |
| `withdrawals.rs` | `known_issue_share_is_added_during_a_copy_from_another_machine` is an inherent limit, now in the manual: `file_that_was_accepted_during_a_copy_is_offered_only_until_it_grows`. |
| `collection_lifecycle.rs` | `withdrawing_a_renamed_and_edited_file_makes_its_collection_outdated`. The rule is `share remove` of the old path: `withdrawing_the_path_of_a_deleted_or_edited_file_takes_it_out_of_the_list`. Likewise the two store tests `known_issue_collection_names_*`. |
| `tests/disk/cases/library.sh` | The tests of an edited file, a renamed exclusion and a renamed inner share on exFAT, and that known issue, now expect `pending` without a command. |

## No inode is followed

| Test | Change |
| --- | --- |
| `withdrawals.rs`: `withdrawn_file_stays_left_out_after_its_hard_link_is_added_and_it_is_renamed`, `shared_hard_link_does_not_end_the_withdrawal_of_the_other` | Deleted. Naming a file ends the exclusion of its content, so a command accepts the same bytes at a new path. |
| `renamed_shares.rs`: three tests of options that follow a renamed share | Replaced by `renamed_inner_share_is_pending_and_publishes_no_hidden_name`. |
| `renamed_shares.rs`: `withdrawal_directly_after_a_rename_*` | The renamed file is pending, so it is not counted as offered. The copy is still withdrawn and reported. |
| `renamed_shares.rs`: three tests of a moved download | A download is not followed. Two promises still hold: `renamed_download_is_no_longer_offered` and `deleting_a_moved_download_erases_the_share_of_its_former_path`. |
| `preview.test.js`: an unchecked file stays unchecked under a new name | That half is deleted. The next preview shows the new name, checked. |

## A command on a directory skips flagged files, also the first time

`--flagged`, a checkbox or the file's name was added, and the expected files are the same: `withdrawals::unreviewed_file_is_accepted_by_no_command_on_its_directory`,
two tests of `privacy.rs`, `sharing::terminal_shows_what_others_will_get_and_asks_first`, `terminal::share_question_shows_every_file_and_the_flagged_ones_last`,
and the preview tests of `library.test.js` and `preview.test.js`.

## A withdrawal replaces a list

| Test | Now |
| --- | --- |
| `collection_returns_when_a_withdrawal_is_undone` | `withdrawal_keeps_the_stable_link_online_without_the_file`, `collection_says_why_it_is_offline_and_continues_under_its_link` |
| `collection_does_not_return_under_a_redirected_key` | `withdrawal_signs_nothing_with_a_redirected_key` |
| store: `collection_that_names_a_withdrawn_file_is_erased` | `collection_that_names_a_withdrawn_file_is_replaced` |

## A later edition's files are downloads

In `shared_editions.rs`, no file is moved to a `(retracted)` directory, and a new episode waits for `--downloads`.

| Test | Now |
| --- | --- |
| `edition_that_replaces_every_file_is_offered`, `new_share_that_includes_the_withdrawn_episode_offers_later_ones`, `retracted_file_shares_no_directory_*`, `known_issue_deleting_the_last_retracted_episode_ends_the_sharing` | `new_episode_of_a_shared_collection_waits_for_a_command` |
| `original_of_an_edited_episode_is_not_offered`, `next_edition_keeps_retagged_and_renamed_episodes`, `known_issue_next_edition_unshares_an_edited_episode` | `next_edition_leaves_an_accepted_edit_offered_and_does_not_offer_its_original` |
| `withdrawn_episode_does_not_return_after_it_was_deleted_and_fetched_again` | `--downloads` no longer ends a withdrawal; naming the file does. |
| `directory_with_one_episode_of_a_trashed_collection_gets_no_edition` | Deleted: no directory of a download is followed. |
| `removed_collection_returns_only_with_a_new_share`, `episode_that_was_withdrawn_after_its_retraction_does_not_return` | The retracted file stays in its directory. |

## Other causes

| Test | Change |
| --- | --- |
| `preview.test.js`: going back and stopping the share | Unchecking a copy now withdraws the content, also for a file that was just checked. The page shows that. |
| `privacy::delete_finds_a_download_whose_rename_a_crash_kept_from_the_list` | Deleted. It restored an old `requests.vesna` beside a newer record; both are now one database. |
| `editing_a_file_whose_withdrawal_was_undone_leaves_its_collection_offered` | It has one more episode, since withdrawing the only one ends the list. |
| `sharing::upgrade_*` | A text file that was not offered is hashed when it is named. |
| `model/{steps,expectation}.rs` | Rewritten for the new rule. Downloads and the wipe have their own model. |
| The notice of the upgrade from 0.1.0, in `sharing.rs` and `library.test.js` | The notice is deleted. |
| `collection_is_listed_as_incomplete_after_one_of_its_files_is_renamed` | It has a second file, since the renamed one is now pending. |
| store: two tests of titles that 0.2.0 stored | Deleted. The importer approves no title with hidden names that lacks a recorded approval, which ends that known issue. |
| store: `known_issue_disk_image_is_restored_on_the_day_of_later_editions`; both `known_issue_author_of_*` | Inherent limits. The first is in `docs/internals/collections.md`, and the others are ordinary tests. |
| Tests that read or blocked `collections.vesna`, `editions.vesna` or `shares.vesna`; `copy_group` and `file_id` | They use the state database, and the `copies` item. |

## Scripts of the bugs of fb2d487

| Script | Change |
| --- | --- |
| `shared-collection-omits-later-episodes` | Its answer changes: later episodes are downloads, and wait for `share add --downloads`. |
| `renamed-and-edited-file-keeps-old-version-served` | Its set-up waits for the edit to be deposited, which is now pending. With `missing=1` for `waiting=1`, it passes. |
| `superseded-edition-names-moved-and-withdrawn-file` | Its set-up counts the moved file as released, which is now pending. With `released=2, waiting=3`, it passes. |

## Found unlisted by the review

| Test | Change |
| --- | --- |
| `library.test.js`: a renamed file, a damaged file, an edit with a location | The file is pending, and its button opens the preview. |
| `other_files_at_a_reused_path_continue_…` | The refusal has another text. |
| `command_that_cannot_store_its_change_fails` | It builds its second link from the key, since a link has a checksum. |
