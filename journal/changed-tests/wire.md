# Tests changed for version 3 of the wire

| Test | Change | Reason | Covered now by |
| --- | --- | --- | --- |
| `promises::versions::holder_packs_its_hits_only_for_an_entry_that_unpacks_them` | Deleted | Every entry of version 3 unpacks hits, so the status has no such flag. | Each test that finds a file sends a packed hit. `unpacked_hit_keeps_its_body_up_to_the_fixed_length` checks the bytes. |
| `wire::vectors::search_messages` | The entry status lacks that flag. | The same | Itself |
| `promises::routes::hit_crosses_relays_that_have_crashed_and_rotated_since_its_query` | Now `hit_crosses_relays_that_have_rotated_since_its_query_and_ends_at_one_that_has_crashed`, with the same faults, times and seeds, and two more sets of crashed relays | A query's short route needs the duplicate filter, which a crash erases. The 10 minutes of a hit's own route are unchanged. | Itself, which also checks that no other relay gets the hit; `route_works_after_10_minutes_of_rotations_and_restarts`; `relay::hit_tests` |
| `route::tests::layer_opens_only_for_its_link_and_purpose` | Now `layer_opens_only_for_its_link` | A hit's route is another type, with other keys. | `relay::hit_tests::layer_opens_only_unaltered_for_its_own_query_and_link` |
| `promises::probes::searchers::empty_hits_do_not_leave_a_relay_offering_only_the_users_queries` | Each empty hit has its query's ID as the label, at the same rate in bytes. | The relay would drop any other label, and the test would load nothing. | Itself |
| `scheduler::hit_tests` | The body is 125 bytes longer. | The header is that much shorter, and the tests need one hit a millisecond. | Themselves |
| `wire::vectors`, `wire::tests` | The new layouts, and another key for a circuit's layer | Version 3 | Themselves |
| `promises::scale::known_issue_fetches_behind_a_slow_hop_find_nothing` | Now the ordinary test `fetches_behind_a_slow_hop_find_their_files` | With short queries, none of its fetches fails. | Itself |
| `promises::probes::searchers::page_query_follows_a_late_hit_after_the_virtual_hops` | Measures from the latest hit and not the first, and runs for 24 s instead of 16 | Relays draw other random numbers. On seed 4 the first hit now takes 5.52 s, so the searcher has just repeated its query, and pages after the second hit. With one hit, the measure is the same. | Itself |
| `promises::overload::common_word_in_a_small_library_takes_few_bytes_and_hides_no_popular_file` | Expects 1,000 to 4,000 redundant results instead of 500 to 2,000 | Their limit is in bytes, and a hit has half as many. | Itself |
| `promises::overload::weak_bridge_exceeds_its_budget_for_queries_that_have_no_other_path` | The bridge has 560 kbit/s instead of 1,400. | It passed unchanged, but shorter queries no longer exceeded the budget there. | Itself |
| `anonymity::repeated_queries_find_the_entry_of_a_holder_only_without_virtual_hops` | Unchanged, but its guesser takes the lower quartile of the erased slots, and tries four delays | A short slot keeps its value once in 256 times, which failed the test. | Itself |
