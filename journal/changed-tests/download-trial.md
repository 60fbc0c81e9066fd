# Tests that the trial of downloads has changed

| Test | Change | Reason |
| --- | --- | --- |
| `crates/vesna-downloads/tests/machine/model.rs` | A retracted file that a command has deleted is expected to be declined when an edition lists it, and no longer to be fetched. | Rule 3 of requests. `episode_that_is_deleted_while_it_is_retracted_stays_declined` covers it with real nodes. |
| `known_issue_located_collection_leaves_its_retracted_files` | Now `delete_of_a_located_collection_names_its_former_retracted_files`, with a restart and `--all-copies`. | Fixed |
| `known_issue_delete_names_the_former_path_of_a_shared_episode` | Now `delete_names_no_former_path_of_a_shared_episode_…`, also with a swap and a retraction. | Fixed |
| `known_issue_collection_renamed_with_its_retracted_files_is_saved_again` | Now `collection_renamed_with_its_retracted_files_is_located_…`, which also deletes it. | Fixed |
