# Tests that the deposit manifest changed

*Model* is `crates/vesna-deposit/tests/protocol/model.rs`, and *cases* is `cases.rs` beside it.

## `vesna-proto/src/deposit/tests`: all 126 deleted with the ledger

They drove the ledger, its messages and its storage traits. Their assertions were not carried over one by one.
[The review](review.md) restored 20, in `cases/faults.rs` and `cases/padding.rs`.

| File | Covered now by |
| --- | --- |
| `custodian` | Cases: the quota, altered content, a friend without the key, malformed messages. The window: `deposit_channel.rs`. Two deposits at one custodian: `deposits::two_deposits_share_the_mirrors_quota_…`. |
| `faults`, `ledger`, `former`, `retractions` | The model, and the cases of restores, stops and lists |
| `padding` | Cases: the constant rate and length, a restart, a metered custodian. The duration: `padding.rs`. |
| `releases`, `schedule` | Cases: the backlog, Mondays, editions, the quota, clock jumps and overdue batches. The model bounds each batch. |

These had another right answer:

- A released file that is deleted is hidden unless it is pinned. A file that returns keeps its turn.
- A list waits for its files without exemptions, so one that was public before the request, or a catalog with a withdrawal, waits too.
- A step back of the clock pauses no release. A clock that is corrected forward can release one batch.
- A former custodian serves nothing, and deletes a copy only after the local one was hashed.

| `known_issue_` test | Now |
| --- | --- |
| `stop_deletes_the_intact_copy_of_a_silently_damaged_file` | `stop_ends_the_serving_at_once_and_keeps_the_copy_of_a_damaged_file` |
| `former_custodian_keeps_a_file_withdrawn_between_a_stop_and_a_request`, `slow_clock_withholds_a_file_that_was_deleted_after_its_release` | The model; the depositor reads no clock |
| `clock_that_is_corrected_after_days_offline_pauses_releases`, `clock_that_jumps_ahead_twice_pauses_releases` | `clock_jumps_release_one_batch_and_pause_nothing` |
| `file_that_is_withdrawn_and_shared_again_after_a_restore_keeps_its_turn` | `file_that_is_shared_again_after_a_restore_waits_behind_the_others` |
| `file_is_released_if_its_withdrawal_never_reaches_the_custodian` | An inherent limit, and an ordinary case |
| `emptied_custodian_lacks_a_superseded_catalog_that_was_not_read_back` | A documented limit: `emptied_custodian_lacks_an_edition_from_before_a_restore_until_the_next_release` |
| `custodian_that_counts_editions_halves_the_daily_releases` | Deleted: there is one protocol |
| `deposit_cuts_a_text_at_512_bytes` | Deleted: a chosen limit, which still holds |

## `end_to_end/deposit_faults.rs`

| Tests | Change and reason |
| --- | --- |
| 23 tests of a mount point, a substitute directory, its 30 days or serials, from `disk_that_is_mounted_late_…` to `copy_that_is_only_below_the_mount_point_…` | Deleted: copies carry no state, and a deposit without its directory is off. Now `changes_that_were_confirmed_without_the_disk_apply_when_it_returns`, `old_disk_of_copies_serves_nothing_that_was_taken_back_and_is_corrected` and the model. **A withdrawn copy on a returning disk is never served, but is deleted only when the publisher connects.** One of them was the known issue of line 159, which needed a substitute. |
| `publisher_that_is_restored_while_the_disk_is_absent_…` | The state is `disk_error` until the disk returns. |
| `publisher_that_loses_its_custodian_file_serves_nothing`; the damaged key in `deposit_of_a_vanished_publisher_…` | Deleted: those files are rows of the state database. |
| `stop_with_a_lost_ledger_deletes_no_only_copy` | It restores an old backup instead. |
| `emptied_original_…`, `withdrawal_deletes_the_superseded_edition_…` | A missing file is hidden, and a withdrawal signs the edition again. |
| `removal_of_a_share_whose_disk_is_gone_…` | An absent share changes nothing. Its removal hides and keeps the files, and is no longer refused. |
| `backup_from_an_undone_stop_…` | The new request has a backlog, so the file that is shared again is released. The restored node had no custodian, and would have served it. |

## `end_to_end/deposit_withdrawals.rs`

| Tests | Change and reason |
| --- | --- |
| `lost_documents_of_the_library_…`, `publisher_that_loses_both_custodian_files_…` | Deleted: those files are rows of the state database. Other tests that damaged the ledger clear the manifest's table. |
| `known_issue_disk_from_before_the_request_…` | Deleted: an inherent limit. |
| `known_issue_edition_that_is_withheld_at_a_restore_…` | Fixed, and an ordinary test. |
| `removal_of_a_share_deletes_…`, `deletion_of_a_shared_download_…`, `name_of_a_missing_file_…`, `missing_file_loses_the_directory_names_…` | A missing file is hidden. Two pin it, and a pinned one with hidden names is withheld, not renamed. |
| `deleted_share_does_not_block_the_backlog`, `waiting_file_is_withheld_if_its_whole_share_is_deleted` | A directory share that is gone is absent, and changes nothing: **its waiting files are released,** and a backlog waits until it is removed. |
| `backup_has_the_pending_removal_…`, `pending_withdrawal_survives_…` | A backup has the tombstones, so the copies are deleted. A former custodian serves nothing. |
| `restored_publisher_takes_back_an_excluded_file_…` | `--exclude` deletes the copy of a file that is intact. |
| `restored_publisher_withholds_an_old_version_only_if_…` | Deleted with its heuristic. After a restore to another path, an edit does not hide the old version. |
| `new_edition_after_a_restore_…`, `restored_catalog_keeps_…`, `emptied_custodian_gets_a_released_edition_…` | Editions are not read back after a restore, so they count as missing, and an emptied custodian lacks one until the next release. Shards never count as missing. |
| `collection_with_a_hidden_name_is_kept_and_stays_withheld_after_a_rename` | Deleted: a released edition outlives a rename, so it returns with its directory names, as it does without a custodian. |
| `catalog_with_a_withdrawal_waits_for_no_recording` | Deleted: every list waits for its own files. **A removal from a catalog therefore waits too,** as `docs/internals/catalogs.md` says. |
| `withdrawal_directly_after_a_rename_covers_over_1000_files` | Renamed files are pending, and not counted. Now `renamed_shares::withdrawal_directly_after_a_rename_excludes_…`. |
| `hidden_or_renamed_path_…`, `rename_withholds_…`, `move_to_a_share_…`, `offered_edition_outlasts_a_moved_directory_…` | They accept the moved files by a command, and read the edition's state instead of the count of missing files. |

## Others

- `end_to_end/model/deposits`: a deleted file is not served; editions are read from the custodian, since a withdrawal makes new ones; a lost manifest replaces three damaged
  files; the custodian without its disk reports `disk_error`.
- `tests/disk`: a deposit cannot be ended while its disk is absent, and an edition is not missing while its share's disk is.
