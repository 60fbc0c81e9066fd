# Tests that the catalog's index changed

An edition of a small catalog now has three parts, and had two: itself, its shard, and the root of its index. A deposit counts each as a file. Only
those exact counts changed, by one for each edition that is not empty.

| File in `crates/vesna/tests/end_to_end` | Tests |
| --- | --- |
| `catalogs.rs` | `custodian_serves_the_catalog_of_a_maintainer_that_answers_nobody` |
| `deposits.rs` | `custodian_follows_a_catalog_that_is_deposited_with_it` |
| `deposit_editions.rs` | `release_right_after_a_change_of_the_catalog_releases_its_newest_edition` |
| `deposit_origins.rs` | The five tests with `catalog` in their names. `is_name_in_shard` now reads the released nodes too. |
| `deposit_reports.rs` | `status_and_release_name_the_hashes_that_withhold_a_catalog` |
| `deposit_withdrawals.rs` | The six tests with `catalog` in their names |
| `mirror_faults.rs` | `restored_maintainer_continues_from_the_edition_that_waits_at_its_custodian` |

In `vesna-store`, `catalog_lists_the_two_newest_editions_of_a_link_and_keeps_no_replaced_shard` counts the root beside the shard.
Three unit tests of `vesna-proto`'s mirror build a `Catalog` with its new field empty.

## Review of the changes above

By a model that did not write them, against fdd66b36. The list is complete: `deposit_withdrawals.rs` and the others have no further edit.

| Test | Verdict |
| --- | --- |
| The changed counts | As strict. Each is still exact, and has grown by one for each edition that is not empty. |
| The three that called `is_name_in_shard` | Weaker, and now tightened. A node is compressed, so a search of its bytes could miss a name. A node alone could also satisfy the one positive check. `count_parts_with_name` decodes nodes, and the tests expect exactly 0, or 2. |
| The store's test and the three unit tests | As strict. |
