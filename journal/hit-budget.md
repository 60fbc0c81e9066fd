# One class and one budget for hits

## Problem

Behind one relay of 20 Mbit/s, recall was 82% while the relay's uplink was far from full. Eleven token buckets limited hits, those of
the endpoint added up to 126% of the uplink, and a hit's class was a float. Several rules had no test and no measurement.

All figures are from the simulator, one run each. *Before* is the same tree without this change.

## Result

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| `bottleneck`, 500 nodes, three seeds | Recall, % | 82.7, 86.1, 81.5 | 99.96, 99.98, 99.93 |
| Twice the searches, 30% broad, 300 nodes | Recall of narrow queries, % | 98.2 | 100 |
| | Of the 20 results that a broad one expects, % | 100 | 98.6 |
| | Hits on ADSL, Mbit/s | 0.26 | 0.07 |
| Four times the searches, 30% broad | Recall of narrow queries, % | 96.1 | 100 |
| | Of the 20 results that a broad one expects, % | 99.6 | **80.6** |
| `evening`, 800 nodes with copies, 84 fetches | Median rate, Mbit/s | 7.45 | 7.54 |
| | Slowest 5%, Mbit/s | 1.68 | 1.97 |
| | Greatest share of an uplink for searches, % | 72 | **59** |
| `slow-lines`, 300 nodes, 24 fetches | Median rate, Mbit/s | 0.45 | 0.67 |
| | Hits on ADSL, Mbit/s | 0.29 | 0.21 |
| | Greatest share of an uplink for searches, % | 82 | **80** |

In a small network, each holder answers far more narrow queries than among 40,000 nodes. `evening --nodes 3000 --load 0.1
--broad-share 0.2` has about the large network's hits per node, but a tenth of its flood. Nine in ten of those hits are for broad queries.

| Broad queries | Hits on ADSL before, Mbit/s | After | Greatest share before, % | After |
| --- | --- | --- | --- | --- |
| One word, which holders recognize as common | 0.13 | 0.09 | 65 | 40 |
| 13 words, none of them frequent enough for that | 0.16 | 0.16 | 74 | **83** |

## What each part gains

| Part | Workload | Without | With |
| --- | --- | --- | --- |
| The duplicate filter for hits | `bottleneck`, 200 nodes: recall, % | 90.5 | 99.96 |
| Narrow hits may take 80% of an idle line, not 40% | The same | 89.7 | 99.96 |
| A holder's frequent targets yield to its rare ones | Twice the searches: recall, % | 99.76 | 99.98 |
| One common word is redundant, even with few matches | The same: hits on fiber, Mbit/s | 10.2 | 6.2 |
| `recent_files`, which skipped a repeated file on a full line | `slow-lines`: recall, % | 99.91 | 99.91; deleted |

The nested limits replace `OverdueHit` and the background rate that followed the flood. [A later entry](recall.md) measures each alone.

**The filter.** A queue forgets a file when its hit has left, and duplicates arrive over a second or more. We had rejected a memory of
hits as state about a search. It is now a duplicate filter like that for queries: fixed, keyed, without a link, and gone in 4 s. It is
keyed by the route and not by the label, or a friend could copy a stranger's label onto a hit to itself and read the count. It never drops
a hit, since one forged hit would then hide a file. Still, a forger now needs to fill 8% of a line where it needed 34% or more.

**The holder.** We expected the misses under 30% broad queries at weak relays. Listing them by holder showed fiber nodes with small
libraries: the common word had at most 8 matches there, counted as narrow, and used up the 500 hits a second that a node seals. A reserve
against all common targets raised recall from 98.0% to 99.5%, and then refused the most popular narrow queries, which are common too.
So the reserve grows with the hits that a target has asked for.

**The searcher.** Holders answer only some repeats of a common word, so about ten of them said that they had more, and searchers took the
word for a series. At twice the peak, their pages were 3,000 of 13,500 queries. A common query now counts all its hits. A smaller
budget would hide the holders of any broad word in the same way, so relays keep the lowest file tags, whose density gives the count.

## What lost

| Option | Result |
| --- | --- |
| Hits of 779 bytes instead of 1,019, by shorter padding | Behind the bottleneck it gives 99.96%, as the idle line does, and nothing beyond that. On slow lines it lowers the searches' share of ADSL by a fourteenth. Earlier relays drop such hits, and half of the room for text goes. Not built. |
| A holder seals hits for 40% of its line at most | A 1.4 Mbit/s holder of a popular file then stays far below its line, and recall falls from 76% to 69%. At 200 nodes it would need 2.4 Mbit/s. |
| A query's hits are redundant from the fifth on, on weak lines | With 13 broad words, ADSL carries 0.14 Mbit/s and at most 64%. But recall in the evening falls from 100% to 99.89%, so the limit is 12. |
| `search_share` of 0.35 instead of 0.455 | On slow lines the greatest share stays at 67%, and recall falls from 99.95% to 99.3%. |
| Holders answer a common word with a small probability | Not built. A holder cannot tell a broad word from a popular one that only it has. |

## What remains

Searches still take more than half of some lines near 1 Mbit/s. The relay and the endpoint have separate budgets, so that neither shows
the other's traffic, and every tighter limit that we tried cost results. The next step is a sign of a broad word that needs no repeats.
