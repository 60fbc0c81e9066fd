# Where a search's bytes and seconds go, and what limits them

All figures are simulated, with X25519 replaced by a stub and a throwaway probe that counted each message. Runs are 36 to 65 s, shorter than their presets.
*Paired* is the mean logarithm of each fetch's ratio, the warm-up's fetches included. A change that only reshuffles the randomness moves it by up to 5% on one seed.

## The bytes

`bench-evening --mirrors placed --seed 2` on 0e748369, in Mbit/s for each node. The limit is for this design: one copy of each query for each relay, and sealed hits that carry a route.

| Kind | Sent | Limit | How the limit is counted |
| --- | --- | --- | --- |
| Queries | 0.283 | 0.28 | One copy |
| Offers, answers, second requests | 0.042 | 0.016 | One offer for each copy, not 2.5 |
| Summaries, and queries for clients | 0.050 | 0.04 | No serials |
| Packet and frame headers of those | 0.068 | 0.02 | Full packets |
| Hits: from holders; between relays; to searchers | 0.047; 0.517; 0.069 | 0.12 together | 3 holders for each file, 50 hits for a broad query, and no padding |
| Their headers | 0.072 | 0.01 | Full packets |
| Lists; acknowledgements | 0; not modelled | | The preset has no directories. |
| **All** | **1.148** | **0.49** | |

The flood is at 1.25 times its limit, and hits at five times. About two thirds of the hits name a priority file, which has 50 copies online.
Without mirrors, the same evening takes 0.70 on three seeds. Each copy's hit costs the same in a larger network, which has more nodes to share it.

### Why no relay may drop the further copies

A censor knows a file's hash, and so its tag. Under any limit that honest traffic reaches, be it a count or a smaller budget, about 20 early forged hits put the true one beyond it.

| Attempt to make that safe, by reasoning | Why it fails |
| --- | --- |
| A count for each arrival link | Beyond the relay where the paths join, both kinds share a link. |
| The searcher repeats its query, exempt from the limit, when a hit does not open | A forged hit with an altered inner layer is counted, and then dropped by a later relay. |
| A rank in the hit, which each relay raises | It is a hop counter. |
| A holder answers with a probability | It needs the number of copies, and a forger can inflate any count. Only a signed catalog could vouch for one, and placed copies have none. |

### What was tried

| Change | Scenario | Result | Kept |
| --- | --- | --- | --- |
| **Four batches a second on a link to a relay outside the flood** | The same evening without fetches | The flood on ADSL falls from 0.075 to 0.050, together with the shorter hold below. | Yes |
| One hit from each holder for a single word | The same | Hits fall from 0.663 to 0.607. Every such search would be incomplete at the peak. | No |
| Relays of up to 12 Mbit/s may leave the flood; all relays may | The same | The flood falls from 0.370 to 0.342; to 0.319. But leaving shows that a relay has no client. | No |
| Holds of 200 ms for each unit of shortage, not 60 | Slow lines, 2 seeds | ADSL 0.313 to 0.305; paired -3.5%; searches 0.37 s slower | No |
| A weak relay without clients always holds for 1 s | Slow lines, seed 1 | ADSL 0.301 to 0.198; paired 0% | No |
| Every such relay leaves the flood | Slow lines, 4 seeds | ADSL 0.33 to 0.17; **paired -3%,** slowest fifth -4%; recall 99.8% | No |

The last row was the wrong guess. A full ADSL source gives 55 to 62% of its line to its uploads, and 63 to 69% without the flood. But its relay no longer carries data for others,
and the mobile relays get that data and the hits. Moving search traffic between slow lines gains nothing. With no searches at all, seed 1 has a median of 1.24 Mbit/s instead of 0.92,
which bounds every saving.

The fullest line, at 72%, is an entry on 1.2 Mbit/s whose client is a mirror: 100 padded hits a second, and the flood for friends that have no other source.

## The seconds

Means on the same run, for the first hit of 316 searches, whose path has 5.7 links. The limits are calculated, from 20 ms for each link and virtual hop.

| Phase | Measured | With an offer, an answer and a query on each hop, but no tick or hold | With one crossing |
| --- | --- | --- | --- |
| The flood, to the holder's entry | 0.93 | 0.28 | 0.09 |
| Summary, request and query | 0.15 | 0.06 | 0.02 |
| The holder's virtual hops | 0.45 | 0.15 | 0.08 |
| The hit's return | 0.17 | 0.11 | 0.11 |
| From the hit to the first chunk, with both ends' virtual hops | 0.73 | 0.40 | 0.40 |
| **All** | **2.43** | **1.0** | **0.7** |

A virtual hop must take as long as a real one, and a first hit has about seven of both kinds.

A relay reads at its tick, and then drew a hold of 15 ms, so the offer missed that tick: the mean hold was 51 ms. **A hold now ends at the nearest tick.** The median hop
fell from 189 to 160 ms, and a search in the evening with copies from 1.50 to 1.36 s. Holds now steer more, so paths have about half a relay more.

| Before / with both changes and virtual hops of 150 ms | Search, median, s | p95 | Searches on the mean ADSL line, Mbit/s | Paired, % |
| --- | --- | --- | --- | --- |
| `bench-evening`, seed 1 | 2.51 / 2.23 | 3.92 / 3.52 | 0.180 / 0.146 | +8.0 |
| 2 | 2.44 / 2.22 | 3.85 / 3.52 | 0.164 / 0.124 | +1.3 |
| 3 | 2.22 / 2.01 | 3.55 / 3.22 | 0.196 / 0.157 | +3.0 |
| `bench-slow-lines`, seed 1 | 2.43 / 2.27 | 3.65 / 3.42 | 0.301 / 0.273 | +3.2 |
| 2 | 2.46 / 2.32 | 3.61 / 3.44 | 0.325 / 0.310 | -0.9 |
| 3 | 2.52 / 2.35 | 3.71 / 3.49 | 0.360 / 0.332 | -1.9 |
| 4 | 2.38 / 2.22 | 3.50 / 3.28 | 0.319 / 0.294 | +4.7 |

The slowest fifth gains 13% in the evening, and 5% on slow lines, which is within the noise. The slow lines' second runs also have the new rule for [late copies](../late-delivery.md#the-late-copy-yields).

**Virtual hops keep their 180 ms.** With 150 they would match the real ones again. But the guesser of holders then named more on each of three seeds, which may be chance, and the gain is under 0.1 s.

| 1,000 nodes, seeds 1 to 3 | Holders named, of 1,325 | With the entry granted |
| --- | --- | --- |
| Before | 14, 11, 2 | 50, 46, 37 |
| **Rounded holds** | 12, 10, 7 | 56, 46, 40 |
| Those, and 150 ms | 19, 12, 10 | 49, 47, 55 |

As kept, the evening's searches take 2.32, 2.29 and 2.10 s, and its fetches gain 7.6, 2.3 and 4.2%, or 11% in the slowest fifth. Slow lines were not run again.
The evening with copies went from 1.73 to 1.63 s, and its mean ADSL line from 0.233 to 0.181 Mbit/s. **But its mean node rose from 1.148 to 1.175,** through the longer queries and paths.

On seed 1, no searcher is named, and 0.45% of the sources, against 0.54% before.

**What stands in the way.** Each of a hop's three messages waits 25 ms for its receiver's tick, and shorter ticks cost the wake-ups that make most of a node's CPU time.
Offering a query before it has arrived would make a hop one message, and halve a search. But an ID alone proves no work, and one friend that withholds would stall every relay behind it.

## Other misses

| Target | Bound |
| --- | --- |
| Recall of 99% on every seed of 200 nodes | The [weak holder](../search-capacity.md#the-weak-holder) must send 452 hits a second. Beside its uploads that leaves 135 bytes for each, and a hash, a name, a key and a tag have that many without any route. With an uplink of 1, 1.18, 2 and 2.5 times its own, recall is 79.9, 82.4, 98.4 and 100%. The 45 bytes that a hit could still lose equal the second. |
| A series in a share's root within 5 s | Two floods, 1.5 s to count the holders, and 2 s over which hits are spread. A quota for each holder would save nine holders their second page, but shows each holder's number of matches, which links its files. |
| Many waiting downloads | [No rule](../bugs/returned-holder-is-found-late.md) finds them sooner without more floods, or without linking them. |

## Capacity

| Scenario, one run each | Recall, % | Target |
| --- | --- | --- |
| `searches-only --nodes 200 --seed 3 --load 10`: 4,000 searches a second | 99.65; of broad ones 97.6 | 95 |
| 1,000 searches a second without fetches: `bench-copies --nodes 1000`; `bench-evening --mirrors placed` | 100; 99.78 | 99.5 on 100,000 nodes |
| `slow-hop` | No failed fetch of 2,008 | 0 |

**100,000 nodes at 1,000 searches a second were not simulated.** A query costs the simulator about 16 µs at each node, so one second of that takes 27 minutes of a core.
A relay's flood does not depend on the number of nodes, so the second row has that load, and [the paths](../route-length.md) were measured apart. Neither has the hits of a broad query from 50,000 holders.
