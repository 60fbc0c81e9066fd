# Tests that passed only on their seeds, or by timing

Each ran on more seeds than in CI. No limit changed.

| Test | Seeds that fail | Cause | Outcome |
| --- | --- | --- | --- |
| `stopped_entry_hands_over_its_client_…` | 6 of 200, now 0 | The virtual hops of some holders delay a hit beyond the deadline, with or without the stop. | Changed, see below |
| `played_recording_gets_the_line_…` | 23 of 120, now 3 | [The others paused late](../bugs/played-recording-waits-for-its-trial.md). | Fixed in the protocol, but for those three |
| `slow_relay_under_800_downloads_…` | 0 of 12 | [Repeated locators](../full-line.md#rarer-repeats-of-a-congested-downloads-locator) | That change fixed it. |
| `saturated_holder_answers_the_second_search_of_a_fetch` | 0 of 20, among them seed 7, which had failed | Not found. The holder's budgets have changed since. | Unchanged |
| `downloads_behind_one_bottleneck_…` | 2 of 40 | [Later downloads take part of the line](../bugs/later-downloads-delay-older-ones.md). | Open, with an expected failure |
| `rotation_breaks_no_circuit_…` | 2 of 6 | [One download on the full line is congested](../bugs/one-download-is-congested-on-a-busy-relay.md), without the rotation too. | Open |

## The stopped entry

The test required 60 results. Now it runs the same seed without the stop too, and requires as many results as that run has, which must be at least 50.
On 194 of 200 seeds that is 60, as before. On the other six, both runs have the same 57 to 59. Nobody else has reviewed this change.

## Races on real nodes

| Test | Outcome |
| --- | --- |
| `search_counts_the_sources_of_a_hash_…` | [Strict again](restored-checks.md). A holder still misses a query that reaches its entry before its subscription does, in the first round trips of a link. |
| `requests_for_one_hash_share_a_transfer` | Unchanged. It passed 32 runs, four at a time. A count of locators would depend on the machine's speed. |
| `request_for_a_replaced_edition_completes_…` | Unchanged, and its one failure was not reproduced. It passed the same 32 runs. With the holder stopped for up to 6 s, or the hash link delayed by 3.5 to 10.9 s, the collection completed each time, whichever request was opened first. |
