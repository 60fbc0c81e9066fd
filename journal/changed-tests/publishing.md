# Changed tests: publishing

| Test | Change | Reason |
| --- | --- | --- |
| Five calls of `publisher revoke --output` in `editions.rs`, `revocation.rs` and `catalog_integrity.rs` | They give `--root`. | The root key's revocation is saved only on request. One test also asserts both refusals. |
| `model::library_agrees_with_the_model` | The model skips a content that a correction has replaced, until a command names it. The steps and seeds are the same. | That is the new rule. |
| `pending::renamed_share_keeps_its_names_hidden_although_new_files_have_replaced_its_entries`, `pending::moved_names_stay_hidden_after_the_old_path_is_shared_anew_with_other_files` | The moved directory gets a second file, and the second test names the first. | The first file is now skipped as a replaced version, so the command would succeed without accepting anything. The refusal is asserted as before. |
| The same | A withdrawal in the collection's directory also drops the deleted names, and `--auto` may decline a file that was renamed and edited in one step. | Those are new rules too. |
| `publish.test.js` | It chooses the recording. | None is chosen beforehand. |
| `deposit_editions::commands_report_the_deleted_files_that_the_custodian_still_serves`, `deposit_faults::absent_share_changes_nothing_and_its_removal_deletes_no_only_copy`, `deposit_origins::withdrawn_file_does_not_return_with_its_share`, `deposit_withdrawals::backlog_waits_for_an_absent_share_until_that_is_removed`, `deposits::later_file_waits_for_its_release_and_only_a_withdrawal_removes_one`, the step `unmount` of the model of deposits, and the missing share in `deposits.test.js` | They leave an empty mount point, instead of renaming or deleting the share. Their assertions are the same. | They are about an absent disk, and a share that is gone from a mounted disk now counts as deleted. A new test has that case. |
| `collections::withdrawing_an_unlisted_episode_after_a_rotation_keeps_the_collection_offered` in `vesna-store` | The link is served with an edition that lacks the deleted file. | The withdrawn file may be that file under a new name. |
| `pending::refused_collection_reports_the_files_that_it_has_accepted` | A changed title must now leave the file pending. The report of the accepted file is asserted for a hidden subdirectory instead. | The title is checked before the acceptance. |
