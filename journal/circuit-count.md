# How many circuits, and when to replace one

## Problem

In [the evening](evening.md), real processes reached 6.8 / 1.7 Mbit/s where a model of flows with the same routes gave 7.3 / 2.0. So
the loss was in the transfer, not in the routing. We made the simulator record, for each circuit, the relay at which its cells waited
longest. A slow download of a popular file had used 20 to 50 circuits, all with the same bottleneck, and 8% of all data cells were
dropped or arrived after their circuit had closed.

Two rules caused that. A hit replaced the slowest circuit if its mark was twice that circuit's rate, and a circuit with under a tenth of the
rate was closed. But a mark promises the whole bottleneck, and each of four circuits gets a quarter of it. So every download tried all its
hits in turn, one every few seconds. That also explains why more circuits had never gained anything: they made the cycle faster.

## Method

The patch in 721b1f3 charges for chunks without carrying them, and lets a few queries weigh as much as 400 a second. One run of half of
6,000 nodes, with placed copies, priorities and 1.6 times the fetches, then takes 7 minutes of one core for 620 fetches. The searches are
burstier than real ones, and have no broad hits.

A median or a 5th percentile of one run is too noisy to choose by. *Middle* is the geometric mean of the rates between the 30th and the
70th percentile, and *low* that between the 2nd and the 9th. *Paired* is the mean logarithm of each fetch's ratio, with a standard error of
0.4 points on five seeds. Low varies by about 3 points.

## What each change gains

Five seeds, 3,111 fetches. Each row below the second undoes one thing. Gains are in percent.

| | Median / slowest 5% | Middle | Low | Paired | Wasted cells, % |
| --- | --- | --- | --- | --- | --- |
| b353f37 | 6.91 / 1.77 | | | | 7.9 |
| **Shipped** | **7.70 / 1.97** | 11.6 | 11.9 | 12.4 | 4.1 |
| Four circuits, not eight | 7.57 / 1.88 | 9.0 | 8.9 | 9.1 | 2.7 |
| A further circuit needs no higher mark | 7.73 / 1.76 | 11.5 | 1.5 | 10.6 | 5.2 |
| Unused hits keep their marks after a slow circuit | 7.67 / 1.90 | 10.1 | 8.3 | 10.8 | 5.2 |
| Every circuit starts at its whole mark | 7.66 / 1.88 | 10.1 | 9.6 | 11.1 | 5.9 |

| Other workloads | Seeds | b353f37 | Shipped |
| --- | --- | --- | --- |
| 3,000 nodes all online, copies | 2 | 17.83 / 6.10 | 19.63 / 6.31 |
| Half of 3,000, no mirrors | 3 | 4.62 / 0.35 | 4.88 / 0.36 |
| 2,000 slow lines, no mirrors | 3 | 1.29 / 0.20 | 1.33 / 0.24 |
| Half of 4,000, copies, four times the fetches | 2 | 3.24 / 0.54 | 3.82 / 0.76 |
| A crowd on one holder | 5 | 1.90 / 0.16 | 1.96 / 1.27 |
| A crowd on a priority shard | 5 | 8.73 / 5.85 | 9.36 / 5.90 |

In runs of 600 s on half of 2,000 nodes, which settle, b353f37 is 8% slower in the middle and 12% in the low part (two seeds).

## Two older mechanisms

| Mechanism | Five seeds without it | Verdict |
| --- | --- | --- |
| A relay divides its spare capacity by its circuits before it marks a cell | 7.76 / 1.82 against 7.77 / 1.79, and 0.9 points more paired. No loss all online or at four times the fetches, though up to twice the cells are wasted. | **Deleted** |
| A contended file goes first to those who will share it on a fast uplink | The crowd's median falls from 1.96 to zero. | Kept |

## What lost

| Option | Seeds | Result |
| --- | --- | --- |
| Never close a slow circuit | 5 | 7.77 / 1.79, with only 1.8% wasted, and less code. But circuits at their least window take several shares. On a relay with 2,000 downloads some starved, and a fast download kept a weak holder busy. Two tests showed that. |
| A circuit gets its requested chunks before it closes | 3 | 5% on the old rules, and 0.6% on the new ones |
| 12 or 24 circuits | 3 | As 6 or 8 |
| The fair share counts circuits by their weight | 3, and 4 settled | 0.4% and 0.3% |
| Weights down to 1/32 for long downloads; only to 1/4 | 4 settled | +0.7%; −1.4% |
| More and earlier locators; none | 2 | −0.9%; −2.8%, and −11% low |
| A hold unit of 35 or 90 ms instead of 60 | 2, 3 | −2.5%; +0.4%, with slower searches |
| Holds relative to at least 8 Mbit/s, whatever the friends have | 3 to 5 | Nothing in the evening; 3% on slow lines, with slower searches |
| A weak relay offers to its best friend first; more jitter | 1 | −1.3%; −3.4% |
| Ticks of 25 ms | 1 | 1.9%, and searches 0.3 s sooner, for twice the wake-ups |
| A queue of 150 or 400 ms; growth of 1.5; later duplicates; no last chunks on slow circuits | 2 to 3 | −1.4 to 0% |
| A contended file's lower weights apply only at the source | 5 | Crowds lose 3 to 6% in the middle. A floor of 1/8 at relays gains nothing. |
| A locator after 6 s without a first chunk | 3 to 5 | Nothing, and −2% on slow lines |

Tiers of priority were not built. Files with 7 holders had a median of 6.2, those with 40 had 8.3, and those with over 100 only 8.6.

## What limits it now

Around the median, a third of the cells wait at a cable or mobile relay in the middle of the route, and a quarter at the user's entry.
The slowest 3% have no route that is wider than 2 Mbit/s, and the next 5% none wider than about 5. Where such a relay is the only way
into a group of nodes, it must also pass on every query, which is 0.8 Mbit/s.

Without mirrors, about 1 fetch in 200 got almost nothing for half a minute or more. Most had a source with dozens of downloads. Some waited at
a relay with few; we suspect the contended file's low weight there, but its floor did not move any figure.
