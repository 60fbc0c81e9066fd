# Changed tests: the review of a catalog

| Test | Change | Reason |
| --- | --- | --- |
| `known_issue_catalog_keeps_a_replaced_title_as_a_directory_name` | Is `removal_of_a_retitled_collection_moves_its_files_to_the_new_title`, and asserts the whole listing. | Fixed. The old assertion would also hold for a catalog that is never released. |
| `known_issue_share_remove_does_not_report_that_the_own_catalog_lists_the_file` | Replaced by `share_remove_fails_until_the_user_unlists_the_file_and_mirrors_keep_it_meanwhile`. | It accepted a notice. |
| Those that call `expect_undecided` outside `catalog_review.rs` | A withdrawal of a listed file must exit with status 1 and name `catalog review`. It had to succeed. | That is [the new rule](../catalog-review.md). |
| `restore_without_the_shard_of_an_offline_mirror_hides_only_withdrawn_files` | Its `share remove` must stop the offer, and then say that the catalog cannot be compared. | The test has deleted the shards. |
| The read-only mirror in `tests/disk/cases/mirror.sh` | Its `share remove` must fail, and `catalog review --keep` follows. | The new rule |

## A link from another program

The tests of `editions.test.js` and `replaced-edition.test.js` that open the page with a stable link now press Search. The page used to look it up by itself, so
whoever made the browser open a `vesna:` link chose the time of a query that marks the user.

## Ignored tests

`measure_copy_store` is the bench target `copy_store`, and `print_network_figures`, which asserted nothing, is deleted.
