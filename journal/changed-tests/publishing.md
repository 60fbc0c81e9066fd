# Changed tests: publishing

| Test | Change | Reason |
| --- | --- | --- |
| Five calls of `publisher revoke --output` in `editions.rs`, `revocation.rs` and `catalog_integrity.rs` | They give `--root`. | The root key's revocation is saved only on request. One test also asserts both refusals. |
| `model::library_agrees_with_the_model` | The model skips a content that a correction has replaced, until a command names it. The steps and seeds are the same. | That is the new rule. |
| `pending::renamed_share_keeps_its_names_hidden_although_new_files_have_replaced_its_entries`, `pending::moved_names_stay_hidden_after_the_old_path_is_shared_anew_with_other_files` | The moved directory gets a second file, and the second test names the first. | The first file is now skipped as a replaced version, so the command would succeed without accepting anything. The refusal is asserted as before. |
