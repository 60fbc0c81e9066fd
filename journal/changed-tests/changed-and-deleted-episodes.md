# Changed episodes and deleted directories

[A changed download yields its signed name](../bugs/changed-episode-fails-its-programme.md), and [a repeated link offers to fetch a deleted directory](../bugs/repeated-link-fetches-no-deleted-directory.md).

| Test | Now |
| --- | --- |
| `edition_files::damaged_episode_stays_…`, `edition_moves_no_edited_episode`, `swapped_episodes_stay_…` | `damaged_episode_is_kept_…`, `edited_episode_stays_in_its_directory_…`, `swapped_episodes_are_kept_…`. With the same steps, `get` succeeds, and each asserts the whole directory, with the user's bytes under the new name. |
| `programme_identity::restart_keeps_the_intact_copy_of_an_edited_episode` | The directory is shared, so that the conflict still arises. Its assertions are unchanged. |
| `edition_directory::deleted_directory_is_missing_until_…` | `emptied_directory_is_missing_until_…` has the same assertions for a directory that still exists, and `deleted_directory_returns_only_…` has them for one that is gone. |
| The script `damaged_episode_keeps_its_signed_name`, and `known_issue_full_prefetch_…` | Replaced by those tests, and by `full_prefetch_gets_every_new_episode`. |
| `mirror_import::import_names_each_hidden_directory_that_it_does_not_read` | Its hidden directory is `.архив`, since [a title with an ellipsis is read](../bugs/import-skips-a-title-with-an-ellipsis.md). Its assertions are unchanged. |
