# Searches miss files on slow lines (partly fixed)

**Found by** the checker on real processes, and again on fb2d487 by an independent test of the core.

**How it shows.** Without any fault, `peak --nodes 200 --seed 1` has a recall of 75%, and behind the hop of `slow-hop`, 367 of 2,008 fetches find
nothing. Files behind a sole ADSL relay have a recall of 49%. Searches take up to 80% of such an uplink, against a target of half.

**Cause.** Every relay passes on every query, and a sole holder must answer each one that matches. [The bounds](../recall.md#problem) show
that those lines cannot carry that: one holder needs 2.1 Mbit/s and has 1.37.

**Tried.** [Packed hits and a larger share](../recall.md) gained 1.6 points. Favouring the links from which hits arrive fixed `slow-hop`, but is
a memory of searches that names a link, and was reverted. The budget and the recall compete for the same line, so neither can be met by
giving up the other: the holder's whole line would give 96%.

**Fix for the failed fetches.** A line dropped each search of a fetch with the same probability, so some fetches lost all three, and
[repeated queries](search-lost-at-entry-restart.md) added to the load. Meanwhile, the opens and errors of shed circuits took 40% of
the hop, ahead of the flood.

- A sample or a locator now has a [retry count](../../docs/internals/protocol.md#search), in one byte of its extension. A saturated relay or holder
  serves retries first, within a fixed share. Relays keep no new state about searches, and earlier nodes ignore the byte.
- A download retries its congested routes in turn, and waits 15 to 29 s after a circuit that was refused without a chunk.

| Variant of the simulated `slow-hop` | Failed fetches of 2,008, for each run |
| --- | --- |
| Before | 420 |
| Retries have more proof of work, and the overdue budget takes the lowest IDs. The work would stall the event loop, which a friend could time. | 154, 162, 220 |
| A retry count, with only the overdue budget | 108 to 230 in five runs; two had a false `timeout` |
| The same without repeated queries | 137 |
| The same with 15% instead of 25% of the line for requests | 17, and 13 breaks without a cause |
| Retries first in all of the budget. One member could then displace every first query. | 8 |
| Retries first in half of it | 74 |
| **That, and fewer retries of congested routes** | 8, 32, 43, 58, 98, 100 |
| That, with retries first in the overdue budget, and no other offer while batches are late. Two friends that stop reading could cause that state. | 0 |

On real processes, `slow-hop` failed 315 fetches before and none after, in one run each, and its recall rose from 47 to 69%.

| The holder of `peak --nodes 200 --seed 1` | Failed fetches of 49: simulated; real |
| --- | --- |
| Before | 4; 3 |
| Retries get a tenth of its hits first. In so small a network, repeated popular searches used that up. | 1; 1 |
| **A fifth, of which earlier retries leave a reserve to later ones** | 0; 0, in a run that violated `PunctualHarness` |

**Cost.** A relay sees that one node has sent a query again, also for a target that many search for. Anyone can claim a retry, and so
displace up to half of the first queries on a saturated line. A refused circuit is first retried 14 s later on average.

**Why the recall stays open.** A fix needs searches that do not flood. Mirrors on fast lines avoid the holder's case. The table of results had left
out some failing runs, and lists them now.

**Not explained, and without a test.** A series of 300 small files [took 114 s instead of 47](../measurements/series-at-peak.md#a-possible-regression). On a machine
at 100% CPU, `busy-relay` broke 8,000 circuits as `congested`. The first was not run again, and
[the second only once more](../measurements/scale.md#memory-in-busy-relay).

**Tests.** `saturated_holder_answers_the_second_search_of_a_fetch`, which failed before, and
`retries_get_half_of_a_short_budget_and_the_highest_count_is_first`. On one of ten seeds of the first (7), 4 of 20 fetches have no
result when the test ends, a few seconds after their second search. The cause is not known.

Expected to fail: `known_issue_slow_holder_misses_searches_at_the_peak` (80%), and
`known_issue_fetches_behind_a_slow_hop_find_nothing` (366 of 2,000 at fb2d487; from 200 on, its failure is no longer the expected one).

Answering only second queries [gained nothing](../confirming-a-search.md#a-second-query-at-the-peak). Such a search now ends `incomplete`, and the holder answers its continuation first.
