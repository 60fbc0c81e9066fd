# Tests that changes of the transfer have changed

| Test | Change | Reason |
| --- | --- | --- |
| `circuit_that_passes_only_keepalives_shows_as_congested_within_15_s_and_stays_open` | Now `…_breaks_at_both_ends_within_15_s`. It expects the event at both ends, and then a recovery. | It asserted that no break is reported, against the promise. |
| `route_that_follows_a_starved_circuit_has_time_for_its_first_chunk` | The first circuit starves for 4 and 9 s, not 13 and 22. | No circuit starves for over 12 s. `break_of_a_starved_circuit_does_not_postpone_…` keeps the longer times. |
| `contended_file_goes_to_a_fast_uplink_before_older_slow_ones` | Now `contended_file_goes_to_fast_holders_first_and_to_the_others_equally`. Older listeners no longer lower a listener's weight. | [The crowd's rule](../sharing-a-line.md#a-crowd-of-listeners) changed. |
| The simulator's `bulk_messages_share_the_uplink_and_yield_to_priority` | Now `bulk_message_yields_to_priority`, with one message at a time. | It asserted [a model that real nodes do not follow](../measurements/fetch-bottlenecks.md#the-simulator-against-real-processes). |
| `busy_source_reports_each_break_that_its_downloaders_report`, `source_is_not_busy_with_up_to_three_downloads_of_a_file` | Their downloaders share their downloads. | Six listeners are now served equally, so neither test would meet a refusal. |
| The simulator's helper `create_search` | Its searches have a timeout of a day. | The simulator now pauses a search at its timeout, as a node does. These tests have always had a reader that stays. |
