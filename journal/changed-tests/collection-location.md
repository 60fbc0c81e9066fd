# Tests that changed with the location of collections

| Test | Change | Reason |
| --- | --- | --- |
| `known_issue_collection_is_saved_again_after_a_restore`, `known_issue_renamed_and_cleared_collection_is_saved_again`, `known_issue_renamed_and_updated_collection_is_saved_again` | Ordinary tests, named `…_is_not_saved_again…`, with further assertions | Fixed |
| Six assertions on `Download::failure`, in `vesna-downloads` and `vesna-node` | They compare with a boxed value. | The field is boxed, to save memory. |
