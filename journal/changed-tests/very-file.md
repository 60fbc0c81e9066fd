# Changed tests of deleting

Each asserted a behaviour that [the new rule](../very-file-deletion.md), or a fix beside it, replaces.

| Test | Change | Reason |
| --- | --- | --- |
| `download_origin::download_that_was_backdated_or_restored_from_a_copy_is_wiped`, `copied_directory_is_wiped_except_for_a_file_that_was_moved_into_it`, `download_that_was_restored_without_its_times_is_wiped` | Replaced by `file_that_another_program_has_written_is_deleted_only_after_a_confirmation` | Each such file is now kept and named, and `--unproven` deletes it. Both are asserted, for five kinds of replacement. |
| `deletion_model` | A copy at a download's path is the user's, and may be a hard link or have the download's times. An original may be copied into place, and not only moved. | The same |
| `deletion::copy_in_the_directory_of_a_collection_is_a_download_unless_it_is_older_or_accepted` | Renamed. The copy needs `--force`, and the refused command must delete nothing. | The same |
| `download_identity::download_at_a_path_that_is_not_unicode_is_listed_stored_and_deleted`, `edition_directory::wipe_deletes_restored_episodes_that_an_edition_has_moved` | The wipe has `--unproven`. The assertions are unchanged. | The tests write those files themselves. |
| The model of vesna-downloads | Resuming a missing collection selects no declined file. | **Try again** fetched deleted episodes. |
