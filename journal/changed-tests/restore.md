# Tests that changed with the restore by one rename

| Test | Change | Reason |
| --- | --- | --- |
| `page_restore_is_refused_while_the_node_stores_a_deposit` | It restores another identity's backup, and is named after that. | The own backup now keeps the deposit, which `restore_keeps_serving_a_deposit_that_is_newer_than_the_backup` checks. |
| `page_restore_before_the_passphrase_keeps_a_deposit` | It expects a success, and still that the file is stored. | The refusal protected the copy from the wipe. |
| `page_restore_is_refused_while_the_node_has_the_only_copy_of_a_publishing_key` | Now `page_restore_never_loses_the_only_copy_of_a_publishing_key`. An older own backup keeps the key, and another identity's is refused. | The key survives in both cases. |
| `imported_identity_contacts_only_the_friends_that_the_user_confirms` | A text file is "not a backup", and a truncated backup is "damaged". | The two had one message. |
| `set-up restores a backup, and refuses a wrong passphrase or another file` (page) | A file of zeros is "not a backup". | The same |
| `restore_returns_to_no_abandoned_address_or_catalog` | The node abandons its catalog, by turning the mirror off and on. The assertions are the same. | It still followed the catalog, and dropping that link deleted the mirror's shards. |
