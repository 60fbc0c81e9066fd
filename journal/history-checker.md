# Checking histories

## Problem

Tests that come with the code share its mistakes. The checker was therefore written from the user documentation, before reading the
node's source, and it sees only a scenario and what the API showed. The difficulty is that a history names no path.
`docs/internals/promises.md` has the rules and the current results.

## Rules without paths

| Option | Outcome |
| --- | --- |
| Log routes in the nodes | Rejected: the build under test would not be the one that ships. |
| Expect a report whenever a fault is near a download | Unsound: most faults are on no circuit. |
| Expect one only if every possible path is broken | Sound, but a 500-node run with 40 faults had only 1 to 9 such cases. |
| The same rule, on disjoint lines of nodes | 24 to 26 cases in 100 s on 95 nodes. It found the two bugs that no mesh run showed. |

The last two are kept. Each rule prints its number of cases, because a rule without cases passes anything.

Matching a name to a query could have used the node's own terms. It compares consonants instead, which accepts every documented
example and raised no false alarm in over a million results. It rejected 4,140 of 4,350 results of the planted misrouting.

## What the checks found

| Rule | Observation | Cause, and what was done |
| --- | --- | --- |
| `NoStall` | 1 of 1,243 downloads in a rolling restart waited 31 s after its node's restart. | One lost locator was followed by a long backoff. The first locators now repeat quickly. |
| `ReportedBreaks` | After a source's 2 s restart, the downloader reported nothing in 4 of 5 runs. | A spare circuit took over, and the dead one was closed as too slow. A silent circuit is now left to its timeout. |
| `MonotonicProgress` | 838,464 bytes became 2,880 just after a restart, in 1 of 6 runs. | The API listed a stored figure before the chunks were counted. Queries now wait for that, 3 s at most. |
| `MonotonicProgress` | A power loss took all 23 running downloads of a machine back to zero. | Nothing was flushed. Now it is, every 5 s. |
| `NoStall` | 25 of 1,334 downloads behind a slow hop heard nothing for over 60 s. | The backoff after `congested` reached 60 s, and was shortened. |
| `Recall`, `NoFailure` | Behind that hop, recall was 39% and 674 of 2,000 fetches found nothing. | Requests had priority over hits, and now have a budget. But the 2 Mbit/s node must also send each query to 10 friends, which is more than half of its uplink, so recall rose only to 41%. |
| `Recall` | 98.5% on seed 1, also without faults. | One holder made 1,213 of 1,517 misses: its hits need 62% of a 1 Mbit/s uplink, and searches may take half. Not fixed. |
| `Recall` | 95.9% in a rolling restart of 2,000 nodes, and 90% while it ran. | A hit has only its query's path, and is lost if a relay on it restarts. Not fixed. |
| `ValidRoutes` | 2 of 10,532 breaks at the slow hop, and 1 under overload, were `timeout` and not `congested`. | The circuit starved without being shed. It is still reported in time. Not fixed. |
| `BoundedNodes` | A flooding node used 87 MB, and 207 MB with a stalled client. | Each of its own open API requests takes about 17 KB. Searches are limited to 4,096, but connections are not. Not fixed. |

Reading the histories also showed that a download whose only copy was corrupt failed as `not_found`. Chunks that were still in flight
had cleared the reason. No run delivered a wrong byte, left a partial file, showed a foreign result or crashed a node.

The results in the manual are from commit e2828e3 for seeds 1 to 5 and `line-faults`, cdd282d for `flooder`, 2cf6063 for `churn` and
`overload`, and 5e96235 for the rest. The five seeds had the same verdicts at 5e96235. Seed 1 had a recall of 98.91 to 98.99% in its
last three runs, each on another commit.

No limit was changed after a violation. The limit of 4,096 searches has a side effect: a real flooder sends only about 410 a second,
so only the simulator tests one that exceeds the admission limit.

## Wrong guesses

- A `source_busy` just after a source's restart looked like a wrong reason for the break. More likely it refused a second circuit, and
  hid the missing report of the first. The rule cannot tell a download's circuits apart, so that run passed.
- Four runs of 500 nodes showed recall of 12 to 73%, and up to 21,821 failed searches. The machine's load was above 100, and the harness
  issued operations up to 50 s late while reporting 0.5 s, because it timed only the thread that starts them. `PunctualHarness` now
  marks such runs. Overload and flooder runs use 200 nodes, each of which sees the same searches as in a larger network.
- The planted overload bug was first "found" on 80 nodes, with a recall of 11% after the overload. The unpatched node fails there too, at
  94%, since few holders answer all searches. A planted bug needs a scenario that passes without it.

## A restart looked like a circuit

Two runs of 1,000 nodes each showed one unreported break, and one of them did so on both protocol versions. In both, the
downloader had restarted under 2 s before the fault. Its first figure after the restart was above the last one recorded
before it, because the earlier process had verified more, and the checker took that for a chunk on a live circuit. It now
counts only advances after that first figure.

## Offline nodes

The checker removes the `is_offline` nodes from its graph. That set comes from the scenario alone, and a fault cannot name such
a node, so it excuses nothing that a fault causes: a holder with one offline and one killed entry still counts as a miss. Two
rules were wrong at first. `CompleteHistory` demanded `node_stats` of nodes that do not run. `MatchingResults` used the reduced
graph, and so rejected every result from a mirror whose original holder is offline. It now accepts one if mirrors had time to
settle and the searcher can reach an online mirror.

## An independent check of 0dac84f

A model that wrote none of the code listed the promises from the brief and the manual, which includes the checker's table of rules.
It wrote its own script for them before reading the checker's source. **Seed 4 fails `BoundedNodes`, and seed 5 has a `timeout` that no
fault explains.**

1. A completed file has the hash of its result. No partial or stray file appears, and each fetch ends once.
2. Verified bytes never fall without a wipe. A download resumes after a break and after its node's restart.
3. A fetch fails only if its node was wiped, or no copy was reachable.
4. Both ends report a break within 15 s.
5. A break names its true reason. A starved circuit reports `congested`, and only lost keys give `invalid_route`.
6. No download with a reachable copy stalls for 30 s without a reason.
7. Results match their query, and 99% of the reachable files are found.
8. No node crashes, and memory is bounded. The script only prints the peak.
9. Relays forget a search within 60 s, and a route lasts 10 minutes. These runs show neither.

The options were fixed before the first run. Each seed ran on one machine with 32 cores, and had each of the eight faults four times.
`line-faults` ran beside seed 1, and `slow-hop` beside seeds 3 and 4.

    vesna-testnet generate faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6 --seed $seed --output faults.jsonl
    vesna-testnet run faults.jsonl --output-directory out --work-directory /dev/shm
    vesna-checker faults.jsonl out/history.jsonl

| Seed | 1 | 2 | 3 | 4 | 5 | `line-faults` |
| --- | --- | --- | --- | --- | --- | --- |
| Running downloads per node | 0.32 | 0.62 | 0.31 | 0.33 | 0.42 | |
| The machine's mean CPU, % | 35 | 45 | 42 | 45 | 38 | |
| Completed files, all with the right hash | 216 | 203 | 209 | 218 | 184 | 23 |
| Downloads that advanced after a break | 55 | 130 | 73 | 76 | 99 | 13 |
| Failed by a wipe; without a reachable copy | 0; 0 | 6; 0 | 0; 0 | 2; 0 | 1; 3 | 1; 2 |
| Recall by the checker, % | 99.67 | 99.42 | 99.40 | 99.58 | 99.35 | 100 |
| Recall by the script, without the warm-up, % | 99.56 | 99.17 | 99.17 | 99.42 | 99.07 | |
| Slowest report of a break, s | 7.3 | 7.9 | 13.9 | 11.9 | 7.9 | 11.8 |
| Longest stall without `congested` or `source_busy`, s | 24 | 23 | 13 | 17 | 24 | 11 |
| Largest RSS, MB | 43.9 | 47.5 | 42.0 | **53.2** | 41.0 | 19.4 |
| Violated rules of the checker | none | none | none | **`BoundedNodes`** | none | none |

`QuickRestart` had no case, and `NoRefetch` none in the five seeds. In `slow-hop`, all 11,822 breaks were `congested`. It still violates
`Recall` (43.6%) and `NoFailure` (360 of 2,008).

| Finding | Cause |
| --- | --- |
| Seed 4: node 68 used 53.2 MB, above its limit of 51.0. | It was a source and a relay, and sent 88 of its 96 Mbit/s. In a diagnostic run, which does not replace the verdict, it reached 45.3 MB: 15 of file-backed pages, and 22 in one allocator arena. That arena grew by 14 MB within 8 s, before the first fault, and never shrank. The allocations were not attributed. The relay and the endpoint may each queue 6 MiB, and the reader 4 MB. |
| Seed 5: fetch 40016 began at 99.8 s, and reported `timeout` at 116.2 s. No fault began after 88.2 s, and none of its holders restarted. | One holder, on 1.8 Mbit/s, closed circuits as `congested` at 108.1 and 109.5 s. Probable, from the code and not reproduced: `check_admission` sheds the `Close` frame with the circuit's data. A relay then refuses the downloader's requests, but a source's own endpoint does not, so the downloader gets no reason. `ValidRoutes` misses this, because any earlier wipe excuses any timeout. |
| Seeds 1 and 4, and `line-faults`: `timeout` 13 to 27 s after a wiped source had returned, while it served the same download. | An endpoint silently drops a cell whose route it cannot open. Only relays send `invalid_route`. |
| 40 gaps of 16 s or more between two chunks, without a break in their first 16 s. | In 39, the only holder had under 2 Mbit/s. The other, fetch 5794 of seed 2, had 13 holders and got nothing for 23 s; its cause is unknown. |

The script's other alarms were its own mistakes. It expected a report after a relay's restart of 2 s, which the circuit survived, and for a
circuit that had already closed. It also rejected 31 romanized matches.

### What became of the findings

- **The false `timeout`** was as suspected. 80 downloads from one source of 0.8 Mbit/s reproduce it in the simulator. The source now
  sends its statuses past its own shedder, and `source_that_sheds_a_circuit_tells_its_downloader_why` passes.
- **A wiped source** stays silent. Without its keys it cannot tell an old circuit from a probe, and an error would mark it as an end.
- **The memory is not fixed.** Under heaptrack, node 68's heap peaked at 20.5 MB: 7.1 of sealed cells in the endpoint's queue, 2.3 of chunks
  that were read ahead, 3.2 in the links, and about 3.4 for its own searches. The relay's queue hardly appears. A source seals each chunk when
  it is requested, although a waiting request takes a few bytes. Sealing late would remove the largest part, but the delay mark must then count
  the request's wait too. The five seeds must be repeated after that.

## The checks of 0.2.1

**The five seeds** ran unchanged at a104ca3, on a machine that also compiled and tested. Seeds 1 and 5 violated nothing, seed 3 `PunctualHarness`, and seed 4
that and `BoundedNodes`. [Earlier checks](measurements/earlier-promise-checks.md) has the verdicts of a later run.
On seed 2 the harness got 24% of a core instead of 40%, and fell 12 s behind. That violated `PunctualHarness`, `MonotonicProgress`,
`ReportedBreaks`, `NoFailure`, `NoStall` and `Recall`. The one fall of progress is among records with one timestamp, after 30 s without any.
The others were not traced. One more run, at e45368e, was on time and violated nothing.

**An independent record.** A model that wrote none of the code drove rings of 22 to 28 real nodes with random chords, at a104ca3, in three runs of
about 200 s. One had half of its nodes on fb2d487. Clients searched, fetched, paused and deleted, while nodes were killed (29 times), stopped (9),
paused (22), cut off (13) and denied UDP (9). Links had no added latency. Its own checker found:

| Promise | Cases | Violations |
| --- | --- | --- |
| A download completes with its hash, and leaves no other file | 3,482 | 0 |
| Verified bytes never fall | 54,450 observations | 0 |
| A break's reason has a cause | 1,775 | 0 |
| A reachable copy gives a byte within 30 s | 7,838 observations | 0 |
| A confirmed command lasts | 181,245 observations | 0 |
| A result matches its query | 45,730 | 0 |
| A node stays within its memory, and does not panic | 78 | 0 |
| A `complete` list, or `get --search` with status 0, has every reachable file | 1,422 | 7 |

Five of the seven fit [a holder's change of entry](bugs/hits-lost-when-holders-entry-changes.md), and two were not traced. In an earlier run at
8441465, with 46 searches a second and each one-word title repeated 1.7 times a second, recall was 44%; those lists said `incomplete`.

**The 95 scripts** that showed the bugs of fb2d487 ran at e45368e, and 92 passed. The others show [routes of 18 relays](bugs/routes-overflow-below-18-relays.md),
[the memory of 4,900 downloads](bugs/waiting-downloads-exceed-memory-limit.md) and [a small MTU](bugs/small-mtu-link-is-online-but-carries-no-download.md).
At a932ba7, 93 passed, that of the small MTU among them. So did the same 93 at 5b4e8c1 and 5287984.
