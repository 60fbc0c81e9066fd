# Changed tests: the review of a catalog

| Test | Change | Reason |
| --- | --- | --- |
| `known_issue_catalog_keeps_a_replaced_title_as_a_directory_name` | Is `removal_of_a_retitled_collection_moves_its_files_to_the_new_title`, and asserts the whole listing. | Fixed. The old assertion would also hold for a catalog that is never released. |
| `known_issue_share_remove_does_not_report_that_the_own_catalog_lists_the_file` | Replaced by `share_remove_fails_until_the_user_unlists_the_file_and_mirrors_keep_it_meanwhile`. | It accepted a notice. |
| Those that call `expect_undecided` outside `catalog_review.rs` | A withdrawal of a listed file must exit with status 1 and name `catalog review`. It had to succeed. | That is [the new rule](../catalog-review.md). |
| `restore_without_the_shard_of_an_offline_mirror_hides_only_withdrawn_files` | Its `share remove` must stop the offer, and then say that the catalog cannot be compared. | The test has deleted the shards. |
| The read-only mirror in `tests/disk/cases/mirror.sh` | Its `share remove` must fail, and `catalog review --keep` follows. | The new rule |
| The podcast apps in `tests/browser/devices.test.js` | Its `share remove` must exit with status 1 and name `catalog review`. The later assertions are unchanged. | The new rule: the publisher has a catalog. |

## A link from another program

The tests of `editions.test.js` and `replaced-edition.test.js` that open the page with a stable link now press Search. The page used to look it up by itself, so
whoever made the browser open a `vesna:` link chose the time of a query that marks the user.

## Ignored tests

`measure_copy_store` is the bench target `copy_store`, and `print_network_figures`, which asserted nothing, is deleted.

## Review

A model that wrote none of these changes compared each with its diff.

| Change | Verdict |
| --- | --- |
| The retitled collection | Stricter: it compares the whole listing, and the files are under the new title. |
| The replaced known issue of `share remove` | Stricter: it checks the status, the end of the offer, the mirror's copy before and after, and Browse. |
| `expect_undecided` | Right, and as strict: status 1 is the rule's answer, and the advice is printed only after the withdrawal has succeeded. The later assertions are unchanged. |
| The restore without a shard | Weaker, since it ignored the exit status. It now requires 1. |
| The read-only mirror | Weaker, since any failure passed. It now requires the advice of the review. |
| The podcast apps | Right, and as strict: it requires status 1 and the advice as the last line, so no other failure passes. The unchanged assertions still show that the feed drops the episode, and that its file gets 404. |
| The links in the page | Stricter in `editions.test.js`, which asserts that no lookup precedes the press. The same in `replaced-edition.test.js`. |
| `measure_copy_store` | The same. |
| `print_network_figures` | No check is lost. But it was the only way to compute the table in `docs/internals/beacons.md`, which now names an earlier commit for that. Accepted while the schedule stays as it was there; whoever changes it has to restore the printer. |
