# Tests that changed with groups

| Test | Change | Reason |
| --- | --- | --- |
| `collection_does_not_show_which_of_its_files_a_search_has_found` | The list is shared as a plain file. The assertion is the same. | An offered collection's ticket opens its members, so they need no locator either way, and the count would show nothing. |
| `strangers_collection_neither_reveals_nor_offers_the_files_that_the_node_holds` | The source hides its directory names. The assertion is the same. | One ticket would open the whole directory. |
| The tests in `transfer/tests/uploads.rs`, and the vectors of hits | Each open names its file, and a token has 44 bytes. | The formats changed. |
