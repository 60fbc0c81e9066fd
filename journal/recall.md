# Recall on weak lines

## Problem

Six workloads missed a target for recall, upload or memory. We guessed that the common cause was the hit's length of 1,019 bytes. It
was the main cause of none. Figures are from the simulator unless they say *real*, and from one run for each seed. Most real runs shared
a machine that was 60 to 100% busy.

| Workload | Cause | Bound | Before | After |
| --- | --- | --- | --- | --- |
| `bottleneck`, 200 nodes, seed 4, real | Redundant hits got 8% of each fast friend's uplink, and filled the relay's *downlink*: 25.5 Mbit/s of 20. A simulated downlink drops nothing, which hid this. | 15.8 Mbit/s now arrive. | 97.82, 99.97, 99.03% | 99.96, 99.98, 99.96% |
| `evening`, 1,600 nodes, seed 2 | Two groups of three nodes, with 4% of the expected files, are each behind one ADSL relay. | The queries alone are 0.77 Mbit/s, and one of those lines has 1.16. Half of it carries under half of them. | 97.76%; 98.36% within 7 hops | 98.77%; 99.09% |
| `peak`, 200 nodes, seed 1 | A holder on 1.37 Mbit/s is asked for 458 hits a second, and is the only holder for 313. | At 580 bytes each that is 2.1 Mbit/s. If it knew which files only it has, its whole line would give 96%, and half of it 81%. | 72.8% in 28 s | 74.4% |
| `slow-hop` | The hop has 11 friends, and cannot know that only one leads to holders. | Ten copies of 50 queries a second are 0.94 Mbit/s, and their hits 0.44. Half of the line carries 64% of that, before any retry. | 363 of 2,000 fetches fail | 345 |
| Largest share of an uplink | A weak holder's own hits, or the flood on a sole bridge | The second and third rows need more than half of a line. | | unchanged for holders, and up to 75% for a bridge |
| Memory, `searches-only --load 2 --broad-share 0.3`, 200 nodes, real | Each broad search of a large holder listed 1,000 of its *own* files, and about 20 such lists were alive. | | 70.6 MB | 41.2 MB |

## What each change gains

| Change | Workload and figure | Without | With |
| --- | --- | --- | --- |
| Redundant hits take at most 8% of a link | The first row above: latency p95, s | 3.57, 3.22, 3.47 | 2.69, 2.65, 2.73 |
| A query of which no copy has left after 1.1 s may take another 30% | The nodes around the 1.16 Mbit/s bridge: recall of the files behind it, % | 23.0; real 22.4 | 50.1; real 48.7 |
| | `slow-lines`, 200 nodes: recall, % | 77.8, 99.41, 100, 99.98, 92.3 | 79.5, 99.99, 100, 100, 93.4 |
| Packed hits, 108 bytes shorter on the holder's uplink | The same | 76.5, 99.97, 100, 100, 94.9 | the same |
| | `peak`, 200 nodes, seed 2: largest share of an uplink, % | 75 | 65 |
| One common word gets no page unasked | Four times the searches, 30% broad, 400 nodes: hits per node, Mbit/s | 2.59 | 2.24 |
| 2 MiB for the hits of all links | The same: the largest queue at the end, MB | 2.85 | 2.09 |

Seed 5 of `slow-lines` varies by two points with whether its weak holder is uploading.

The overdue queries have a price. In the evening of 1,600 nodes, searches take 15.4% of the mean ADSL line instead of 14.5%, and 74% of
the fullest instead of 50%. Three fetches from behind the bridge now find their file instead of failing, but the downloads there share
less: the run has no failed fetch instead of one, and two stalled ones instead of none. A friend that requests every query late can
make a relay send each once, and no more.

An entry could already replace the unused slots of a route, so a packed hit tells it nothing new. It cuts an unpacked hit to the fixed
length, or a client could make it send a cell over which the next relay closes the link. Whoever repeats a one-word title three times a
second now makes its list *incomplete* until the user continues.

## The older mechanisms

Means of five seeds, of 20 to 28 s each: `peak` with 200 nodes, `evening` with 300, and *broad*, which is `searches-only --load 2
--broad-share 0.3` with 100. Each cell has the figure without the mechanism, and then with it. We turned each kept one off, and saw its test fail.

| Mechanism | It is now | Figure | `peak` | `evening` | Broad | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `OverdueHit` | 80% of an idle line for narrow hits | Recall, % | 94.01, 94.64 | 99.98, 99.98 | not run | Kept: `each_class_gets_its_share_of_an_idle_line` |
| `set_background_rate` | 3% of the line for background hits | Hits per node, Mbit/s | 0.826, 0.826 | 0.827, 0.825 | 2.16, 2.15 | **Deleted** |
| `recent_files` | gone [earlier](hit-budget.md) | | | | | |
| `REPEAT_RESERVE` | the reserve of `AnswerBudget` | Recall, % | 94.72, 94.64 | 99.98, 99.98 | 99.70, 100.00 | Kept: `common_word_in_a_small_library…` |
| The weight for one common word | the class *redundant* | Hits per node, Mbit/s | 0.839, 0.826 | 0.905, 0.825 | 3.83, 2.15 | Kept: the same test |

The first is meant for weak holders, which `peak` has. On its seed 2, it raises recall from 98.86 to 100% and the largest share from 49 to
66%. The second was meant for broad words that are not common: with 13 of them in an evening of 2,000 nodes, it gave 0.603 and 0.607
Mbit/s. The last lowers a broad query's 20 expected results from 97% to 73% on 100 nodes; on 400 nodes it gets 98%.

## Forged hits

The test of 10,000 forged hits then failed, with 4 of 160 results lost. On 30 times the seeds, the loss was about as high without packed
hits and the limit for each link, so the test had passed by chance. Only the first relay can tell forged hits from true ones, by their link.

| Step | Lost of 9,600 |
| --- | --- |
| Without those two changes; with them | 19; 23 |
| 8, 48 or 96 redundant hits wait for a query, instead of 24. Not kept. | 14, 14, 8 |
| Two wait, once the query has named 255 files | 7 |
| The same, and a collision in the filter no longer replaces a count of 12 or more | 0 |

Only a trace of one seed showed the defect: the forger's 4,096 tags kept evicting the query's own count, so its hits became narrow again.
A forger that stays below 255 tags is not limited by this.

## What lost

| Option | Result |
| --- | --- |
| Hits of 774 bytes, with 256 bytes of text at one byte a Cyrillic letter. Earlier relays need the 348 bytes of the header. | Measured by shorter padding. Searches take 7% less of ADSL on slow lines, `slow-hop` fails 284 fetches instead of 345, and the weak holder gains nothing, since it sends no padding. Earlier searchers could not read them, and Latin text would lose half of its length. Not built. |
| Half of the flood's budget goes to the links from which hits arrive: d0601d9 | **No** fetch fails in `slow-hop`, and 96% of the first searches succeed. But that rate is a memory of searches with a link in it, against invariant 2. A friend that overloads the flood could see which link is favoured, and so where a file's hits come from. Reverted. |
| `search_share` of 0.8 | `slow-hop` fails 102 fetches. Every weak relay could then spend 80% on the flood. |
| Narrow hits take 80% even while data waits | 79.8% instead of 73.2% on seed 1 of `peak`. Searches then take 81% of that holder's line instead of 50%, at the cost of its uploads. |
