# Carrying 400 searches a second on home lines

## Problem

Every node sees every query. One body of 264 bytes per node is 0.83 Mbit/s of upload on average,
and an ADSL line has 0.8 to 2.6. The targets are a mean of 1.3 Mbit/s, at most half of any uplink,
and 99% recall.

Unless stated, the figures are from `vesna-sim` with 500 nodes, seed 1, 400 searches/s and no
fetches, for 22 s. Real processes gave the same recall within 0.1 points
([calibration](simulator.md)).

## Offers against sending every query

Both have the same holds and the same budget. The alternative is commit 7e09e09; both were measured
on the code of f4ce2a1.

| Lines | Design | Upload, Mbit/s | Recall | Latency, median / p95 |
| --- | --- | --- | --- | --- |
| Mixed | Every query to every friend | 5.50 | 95.4% | 3.04 / 4.66 s |
| Mixed | Offers | 1.34 | 98.8% | 3.05 / 3.91 s |
| Slow | Every query to every friend | 2.27, all that the budget allows | 68.4% | 5.21 / 8.66 s |
| Slow | Offers | 1.33 | 93.9% | 4.34 / 6.23 s |

The extra round trip on each hop was expected to cost latency. It cost none: without offers, weak
lines queue duplicates.

A line that falls behind offers its oldest queries first. Friends rarely ask for those, so it sends
fewer bodies, and the ones that it sends are those that a friend has from nobody else.

## Each change by itself

| Change | Gain |
| --- | --- |
| One budget for hits and offers, hits first (a9db50a) | Recall 93.3 → 98.8% on mixed lines, measured together with the [changes against a flooder](search-overload.md). |
| Hits may take 38% of the uplink, not 30% | Recall 93.9 → 95.0% on slow lines. |
| Offers of 5 bytes, not 8 (8fcc053) | Batches 1.116 → 1.060 Mbit/s. The proof of work makes the first 10 bits of an ID zero, so they need not be sent. |
| Own queries are never shed, and broad queries are not repeated in full (2212739, not measured apart) | Recall 95.0 → 96.4% on slow lines, with a smaller budget. No search from a weak node is lost whole any more; that had been a fifth of the misses. |
| One copy of a query for all links (33b82d1) | CPU time 88 → 74 s. |
| A precomputed table for X25519 keys (f4ce2a1) | CPU time 38.7 → 34.6 s on 200 nodes. |
| A tick of 100 ms, not 50 (rejected) | Upload 1.344 → 1.330 Mbit/s, for 0.3 s of median and 0.4 s of p95 latency. |

**One budget.** At first, batches had 40% of the uplink and hits 8%. A weak relay then dropped hits
while it went on offering queries, and each query that it delivered brought it more hits. A fifth of
all hits died that way. Now hits go first and offers get the rest, so a relay that is short of
capacity leaves the paths of later hits by itself.

**One copy.** Each link used to hold its own sealed copy of a query, of which one in eight was sent.
Sealing only at the time of sending would have kept the arrival link in the clear. So a link's queue
holds the first cipher block of its layer, the only one with a link number, and the rest is encrypted
on request. That was expected to halve the CPU time. It saved 16%: allocation disappeared from the
profile, but the cost is cache misses, and the tables are still cold at every tick.

## Weak nodes that carry data

The slowest fetches have one holder, on ADSL, which spent about 0.5 Mbit/s on searches. A node below
6 Mbit/s whose uplink is three quarters full now holds relayed queries for 1.0 to 1.45 s. Nearly
every friend has offered the query by then, which cancels the node's own offer.

300 nodes on mixed lines, 0.36 downloads per node, 75 fetches, one seed:

| Who offers last when busy | ADSL search / data, Mbit/s | Fetch rate, median / p5 | Recall | Latency, median / p95 |
| --- | --- | --- | --- | --- |
| Nobody | 0.54 / 0.44 | 5.16 / 0.86 | 99.95% | 2.33 / 3.56 s |
| Nodes below 6 Mbit/s (in use) | 0.36 / 0.57 | 4.84 / 1.20 | 100% | 2.39 / 3.71 s |
| Every node | 0.58 / 0.46 | 6.36 / 0.83 | 98.9% | 3.55 / 5.40 s |

When every busy node offers last, routes avoid them all and the median rises. But then the weak nodes
are no longer last, and the flood is a second slower.

On slow lines at three times their reference load, the same rule raised the median from 0.77 to
0.86 Mbit/s (21 fetches) and the p95 latency from 6.3 to 7.4 s, because busy weak nodes are often
the only way. It also has a price in anonymity: while such a node is busy it joins few new routes,
so more of the circuits that enter it are its own.

## What limits recall in small networks

The remaining misses looked like a bug, because they did not depend on the downloads. They are a
few holders: on mixed lines one node with 1,054 kbit/s has popular files, and would need 62% of its
uplink for its 78 hits a second. Slow lines have four such nodes, with 86% of the misses. A small
network has all 400 searches/s on few holders, so this load falls as the network grows: with 3,000
nodes on slow lines no holder needs more than 15%, and recall was 99.8%.

Smaller hits would help. A length that follows the name would tell a relay which file a hit is for,
and a smaller fixed length would cut the tags of ordinary Cyrillic recordings. Neither was built.

## Latency on slow lines

With 10,000 nodes on slow lines, a search takes 5.2 s at the median and 7.1 s at p95, above the
target. The holds that steer routes around weak nodes only cost time where most nodes are weak.
Halving the hold's scale gained 0.2 and 0.4 s on 500 such nodes, but gives cable and fiber lines
nearly the same hold. Its effect on fetch rates and anonymity was not measured here, so it was left.

## Floods that start again

A query's lifetime is relative, so a pause stops it. A paused node read the queries that had been
buffered for it, and offered them when its friends' filters had forgotten them. Usually its links had
timed out and their queues were dropped, which hid the fault in 594 of 600 seeds. Now a node whose
timer is more than 2 s late ignores queries for half a second (5f08615), and all 600 pass.
