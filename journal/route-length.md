# Room for 20 relays

**Problem.** A route had 26 slots. The two ends use 1 to 11 of them, 7 on average, so 15 to 25 remained for relays. A longer path loses its hit
without a sign. Nobody had measured the paths of 100,000 nodes.

## The paths

The simulator ran `evening --load 0.01` without files, and logged the link on which each relay first got each query. A path counts the relays from the searcher's
entry to each other node's entry, for 11 queries, seed 1. The lines are idle; busy relays hold queries, which lengthens paths.

| Nodes, half of them online | Median | 16 or more, % | 18 | 20 | 21 | Paths lost with 26 slots, % | With 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 11 | 2.0 | 0.16 | 0.004 | 0 | 0.13 | 0 |
| 100,000 | 13 | 11.0 | 1.6 | 0.11 | 0.023 | **0.95** | 0.001 |

The losses are calculated from these paths and the distribution of virtual hops. The first agrees with the recall of 99.91% in the real evening of 40,000.
The second alone misses the target of 99.5%. With all online, the median is 8 relays among 40,000 nodes and 9 among 100,000, and the longest path has 15.

[Shorter holds](measurements/search-limits.md#the-seconds) later lengthened the paths of that larger evening: 0.39% have 20 relays or more, 0.096% have 21, and 0.005% are lost.

## Options

| Option | Cost |
| --- | --- |
| Five more slots of 6 bytes | 35 bytes more in a hit, and 60 in every cell |
| **31 slots of 5 bytes, in the same 166** | Noise names a link in 2^-40 of the tries for each link, instead of 2^-48. A query's own route, of one byte a slot, grows by 5 bytes. |
| Slots of 4 bytes | 28 bytes less in a hit. But a layer of an older key is first tried with the newest, so about one honest cell in 200 million would go astray after a rotation. |
| Fewer virtual hops | Anonymity |

A query has 95 bytes instead of 90, which adds 0.016 Mbit/s to a node's 1.15. A hit has 517 bytes between relays, and 2 fewer on its holder's line.
The spare byte lengthens the tag that binds a route to its ticket from 16 to 24 bits. Stored link numbers keep their 48 bits.

`download_crosses_20_relays_whatever_the_virtual_hops` fails with 26 slots.
