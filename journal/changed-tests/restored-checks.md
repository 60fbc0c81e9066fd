# Relaxed tests that are strict again

| Test | Change | Result |
| --- | --- | --- |
| `priority_file_reaches_the_mirrors_…` | All listeners have 120 s after the last copy again. The 300 s in all stay too. | On six seeds they need 8 to 14 s. |
| `node_with_a_wrong_clock_finds_files_through_a_leaf_entry` | It discarded its first search. Now all three must find the file. | Ten runs passed, five at a time. |
| `search_counts_the_sources_of_a_hash_…` | One search must count both holders again. The set-up waits for a hit from each, for another file. | Twenty runs passed, five at a time. |
| Those of `anonymity.rs` that read `HOLDERS` | 12 late probes, as in the benchmark, and not 4. No limit changed. | The probe finds 10 of 88 entries, and not 3. With the entry granted, friends name 14 of 123 holders, and not 5. The run takes about three times as long. |
| `known_issue_friend_that_knows_the_entry_names_a_holder` | It fails in CI if friends name over 16%, which is the threat model's highest figure for such networks. | 11% |

`known_issue_friend_confirms_that_a_node_serves_a_file` has no upper bound, and can have none: it already flags 7 of 7 publishers.
The limit of 20% for those with a deposit is in `full_downlink_flags_a_publisher_only_without_a_deposit`.
