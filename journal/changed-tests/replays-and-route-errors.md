# Tests that asserted a remembered search or a route's timeout

Each asserted a defect, and now asserts its fix on as many seeds or more.

| Test | Change |
| --- | --- |
| `holder_remembers_a_search_after_60_s` | It is `holder_has_forgotten_a_search_after_60_s`: a replay after 61 s gets as many hits as a new query. Behind an entry of 0.3.0 it is an expected failure. |
| `query_is_remembered_for_one_rotation_and_not_for_two` | The fingerprints have no rotation. Two tests check both lifetimes to the second. |
| `unused_route_through_a_removed_entry_times_out`, `route_through_a_retired_fallback_times_out_after_a_restart_of_its_source` | They expect `RouteExpired` and no other reason, on 16 seeds instead of one. |
| `route_to_a_source_that_has_lost_its_keys_times_out` | It expects `InvalidRoute` and no `Timeout`, on 16 seeds. |
| The script `route_through_a_removed_entry_ends_as_a_timeout` | It no longer shows its defect, and is deleted. `ended_route_is_reported_within_3_s` has its case. |
| `source_that_has_just_started_does_not_answer_an_altered_route` | It alters each of 1,200 bits instead of one. |
| The filter's tests | An entry must last 55 s instead of 51, and is still erased within 60. A seen query returns its expiry instead of `Refused`. |
| The entry status's wire vector | It sets one more flag. |

Five tests that asserted an open defect as a limit are expected failures again, with the same set-up and the opposite assertion: `entry_learns_who_searches_for_what`, `stranger_learns_that_files_have_one_holder`,
`one_member_takes_most_of_a_holders_uplink`, `friend_that_knows_the_entry_names_a_holder` and `friend_confirms_that_a_node_serves_a_file`.
