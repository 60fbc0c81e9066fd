# Tests that changed with the catalog's new review

- `known_issue_review_misses_a_rename_between_a_restore_and_the_first_share` passes, and is `review_finds_a_rename_between_a_restore_and_the_first_share` now. It no longer repeats the restore, which was the workaround.
- `mirror_keeps_a_file_that_an_outdated_maintainer_omits_but_not_one_that_is_rolled_back` had a copied data directory sign while its mirror was off. That is refused now. The test asserts the refusal,
  accepts the old edition with `catalog restore LINK`, and goes on as before, with the same assertions about the mirror.
- The helper `list_files` in `mirror_import.rs` passes `--withdrawn`. `import_leaves_out_pending_downloaded_and_deleted_files` lists a file that its maintainer has withdrawn, which `catalog add` now skips without that option.
- `restore_keeps_a_catalog_that_no_mirror_has` accepts its edition with `catalog restore LINK` before it changes it, for the same reason as the copied directory. No other node has the shards, so that reads the kept ones too.
