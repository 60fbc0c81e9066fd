# Tests of transfers, searches and links that were changed or deleted

| Test | Change and reason | Covered by |
| --- | --- | --- |
| `known_issue_break_of_a_starved_circuit_restarts_its_timeout` | Fixed. Its case is one of five. | `break_of_a_starved_circuit_does_not_postpone_the_report_of_congestion` |
| `known_issue_returned_holder_is_found_late_in_a_busy_network` | Deleted. It asked for 30 s, which no network can afford for every waiting download. The documented figure is 3 minutes. | `download_that_has_waited_for_hours_searches_every_3_minutes_at_the_peak` |
| `waiting_download_never_stops_and_slows_with_the_load_of_the_network` | Same limits, but for one of 100 waiting downloads. A single one now floods more often. | `waiting_downloads_share_their_locators_and_yield_to_an_overload` |
