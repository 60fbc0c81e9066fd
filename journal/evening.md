# The evening: half of the nodes are offline

## Problem

Everything had been tuned with all nodes online. With a random half offline, 40,000 real processes fell from 8.6 / 3.5 to
2.6 / 0.6 Mbit/s. Rates here are median / slowest 5%. A node then has 4.5 friends, two of them on fiber, so the fiber nodes barely
connect, and a route of 12 hops crosses between two and three weak relays.

## The benchmark came first

| Was | Is | Why it mattered |
| --- | --- | --- |
| Every run began with a burst of fetches | Poisson arrivals | The burst was six times the steady rate. |
| Entries were the two fastest trusted friends | All trusted friends, chosen before anyone goes offline | With two, a quarter of the users have none online. With all, 5%. |
| Three placed copies | Quotas filled by the catalog's rules: 6.6 on average | 99% of the fetches reach a copy. |
| Log-normal libraries with a spread of 1 | 1.38, so that 1% of the nodes hold a quarter | A large holder on a weak line is the slowest case. |

The old protocol was built with the new harness, and runs the same scenario files.

## A model of flows, to choose what to try

The simulator needs 4 minutes on 8 cores for half of 6,000 nodes. So we wrote a throwaway model for 40,000: a shortest-path flood
for each fetch with the real holds and ticks, weighted max-min rates every 0.5 s, and each relay's search upload from its number of
children in those floods. An earlier model had deducted a fixed search load, which hid that the hold decides who pays for the flood.

Seed 1, without priorities. Each row below the second changes only that one thing, from a variant of the second with 6.8 / 2.0.

| Lever | Rate | Verdict |
| --- | --- | --- |
| Hold by spare capacity, at most 400 ms | 5.9 / 1.3–1.4 | The old rule |
| **Hold by attainable rate, at most 900 ms** | **6.8 / 2.15** | Seeds 2 and 3: from 6.1 / 1.14 to 7.0 / 1.79, and from 5.6 / 1.04 to 6.5 / 1.55. An ADSL line's search upload falls from 0.35 to 0.17 Mbit/s. |
| Hold by the line's rate alone | 5.3 / 1.96 | Routes pile up on the best cable relays. |
| Priority for 1% of the files; 2% | 7.3 / 1.93; 7.2 / 2.09 | Built, with the catalogs |
| Eight circuits; two | 6.9 / 1.97; 5.8 / 2.0 | Four stayed, until [later](circuit-count.md). |
| Twice the locators, sooner, or with longer holds | 6.8 / 2.0 | The other routes are full too. |
| Weights that favour slow downloads; other curves by size | 6.5–6.8 / 1.9–2.0 | |
| Queries of half the length | 6.9 / 2.13 | It needs link numbers of 2 or 3 bytes, which could misroute. |
| Relays that nobody needs leave the flood, however fast | 6.7 / 2.08 | |
| A weak relay offers to its best friend first | 6.9 / 2.08 | Fewer copies, but longer routes |
| Queries pushed between fiber relays, without offers | 7.1 / 2.06 | Routes grow to 14.3 hops of at most 18, and a friend could force a query on one relay. |
| An entry is chosen by its friends' lines too | 6.8 / 2.15 | A friend of the entry could then force switches. |
| Three entries in turn | 6.8 / 2.26 | Too little for what it shows the entries' friends |
| No virtual hops | 7.3 / 2.11 | They are the anonymity of the ends. |
| A tenth of the fetches | 9.9 / 2.13 | The bound of any scheduling |
| Mirrors stay on, and fiber nodes have two more fiber friends | 19.4 / 5.35 | Advice in the page |

**The slowest 5% are not congested.** At a tenth of the load they are no faster. For 3 to 4% of the users, every entry that is online
is on ADSL, and no protocol gets them more than that uplink, less its share of the searches. The 5th percentile sits just above that
group, which is why it varies so much between seeds.

## In the simulator

Half of 6,000 nodes, 1.7 times the fetches, no broad queries, 469 fetches, one seed. Noise is about 0.1 / 0.08.

| Change | Rate | |
| --- | --- | --- |
| None | 5.12 / 0.71 | |
| Hold by attainable rate, at most 500; 700; 900 ms | 5.46 / 0.78; 5.48 / 0.84; 5.40 / 0.91 | **750 ms is shipped.** ADSL search upload: 0.36 to 0.22 Mbit/s |
| Then: equal weights at the source | 5.50 / 0.92 | **Shipped** |
| Or: the relays' weights at the source too | 5.43 / 0.78 | |
| Or: equal weights everywhere | 5.26 / 0.93 | |
| Then, on a later commit with 5.60 / 0.95: trials bounded by the marks | 5.61 / 1.11 | **Shipped** |
| Further circuits start at a half, a third and a quarter of their mark | 5.25 / 0.98 | We expected fewer drops to pay. |
| Growth of 1.6 instead of 1.25 without spare capacity | 5.19 / 0.98 | |
| Spare capacity is not divided among circuits | 5.54 / 0.91 | [Deleted later](circuit-count.md) |
| Six circuits; a queue of 120 ms; later duplicates; lower weights for slow circuits | No gain | |

On half of 2,000 nodes the new hold gained nothing, 6.92 / 0.70 against 6.81 / 0.90, and we nearly dropped it. Eleven of the twelve
slowest fetches there had to cross an ADSL line on any route. With holds of up to 1.25 s, recall also fell from 99.93 to 99.8%, probably
because one retransmission then exceeds the 2 s for which a query is queued. Holds now end at 1 s, and recall is unchanged.

**Trials.** When a first chunk is overdue, a download suspects forged hits and tries three times as many in each round. Behind a full
ADSL entry, honest hits are overdue too. One fetch of a file with 92 holders had 54 circuits shed. Honest relays' marks bound what a
route carries, so they now bound the trials, which still grow by a quarter in each round.

**Shortest first at the source** is deleted. On 600 slow lines without mirrors it gave 0.71 / 0.10 and 1.11 / 0.09 on two seeds, against
0.68 / 0.13 and 1.12 / 0.15 with equal weights. It also told the source how much of the file was missing.

## On real processes

`12702c6` and `a5fd198` ran alternately on the same eight machines, on identical scenarios with `--fetch-load 2`, three seeds each.

| Scenario | Fetches | `12702c6` | `a5fd198` |
| --- | --- | --- | --- |
| Half of 2,000 nodes, placed copies | 999 | 6.21 / 0.99 | 6.83 / 1.48 |
| Its seeds | | 6.24 / 0.52, 6.67 / 1.50, 5.96 / 1.29 | 6.41 / 0.65, 7.03 / 1.97, 6.84 / 1.84 |
| Half of 1,600 nodes, no mirrors | 629 | 4.79 / 0.40 | 4.89 / 0.64 |
| 1,000 slow lines, no mirrors | 224 | 1.18 / 0.16 | 1.64 / 0.35 |
| 1,000 nodes, all online, no mirrors | 1,011 | 11.01 / 1.04 | 10.76 / 1.01 |

So the changes cost 2% with all nodes online. On half of 40,000 nodes, with one run of each on 144 machines:

| | `12702c6` | `a511efc` | With priorities |
| --- | --- | --- | --- |
| Rate | 5.72 / 1.27 | 6.46 / 1.67 | 6.81 / 1.71 |
| Search latency, median / p95, s | 3.18 / 4.26 | 2.94 / 4.01 | 2.80 / 3.92 |
| All upload of an ADSL line, Mbit/s | 0.57 | 0.34 | |

**Most of the way from 2.6 / 0.6 is the scenario, not the protocol:** twice the copies, no initial burst and more entries. The protocol's
own gain is 13% / 31%. The flow model had predicted the old rule within 10%, and overrated the new one's slowest 5% by a quarter.

More entries serve more users, and lower the figures. With `--max-entries 2`, 72% of the users of the first seed above have an entry
online, and fetch at 7.35 / 3.46. With all trusted friends, about 95% have one, and those who were added often have only a weak one.

After [the change to the circuits](circuit-count.md), `12702c6` and `0dac84f` ran alternately on one machine, for 120 s with `--fetch-load 2`.
The host was contended during the old version's seed 1.

| Scenario | `12702c6`, seeds 1 to 3 | `0dac84f` |
| --- | --- | --- |
| Half of 1,600, placed copies and priorities | 6.92 / 1.65, 8.11 / 1.35, 8.17 / 1.14 | 8.67 / 2.95, 8.74 / 2.39, 9.50 / 1.62 |
| Half of 1,600, no mirrors | 4.76 / 0.74, 5.16 / 0.57, 4.64 / 0.50 | 5.54 / 0.78, 5.46 / 0.93, 5.75 / 0.79 |
| 800 slow lines | 1.61 / 0.16, 1.09 / 0.13, 0.98 / 0.05 | 1.75 / 0.54, 1.45 / 0.14, 1.27 / 0.23 |

A node's peak memory is 2 to 3 MB higher, and its CPU time the same or lower.

## Crowds

With listeners serving nothing, 150 of 500 nodes that fetched from one 10 Mbit/s holder had a median of zero, and four finished. The
source served first whoever had a fast line, and most of those would never share the file. It now serves first those that will share it
(`cd800e3`), which gives 2.22 / 1.91. Turning the crowd's rule off at fast sources lost in the simulator: 0.32 against 2.07 for that
crowd, and 6.17 against 8.12 for one in a priority shard.

## Which commit each published figure has

The runs of 40,000 nodes are `a511efc`. The comparison with the previous release, the anonymity tables, the five fault seeds and the faults on
2,000 nodes are `0dac84f`. The other workloads are from commits up to `cd800e3`, but for the bottleneck's recall and the restart's searches,
which [recall.md](recall.md) and [scale.md](measurements/scale.md) describe.

## Do longer holds cost anonymity?

The holders that a friend names by probing and downloading rose from 1.2% to 3.4% on seed 1, and we suspected the longer holds. More seeds
of `--experiment holders` on 10,000 nodes show no effect that exceeds the spread. Three of 49 runs timed out, and are left out.

| Tuning | Seeds | Named, mean % | Range |
| --- | --- | --- | --- |
| Shipped | 13 | 3.9 | 1.1–8.8 |
| `max_hold_offset_ms=400`, the old limit | 11 | 3.5 | 0.2–8.5 |
| `hold_jitter_share=0.4`, from 0.15 | 11 | 3.7 | 0.5–6.0 |
| `hold_jitter_ms=40`, from 15 | 11 | 3.4 | 1.3–7.7 |

The standard error is about 0.6. What varies is whether the guesser finds the entry, in 1 to 66% of the cases; with the entry granted,
every run names 10 to 17%. So the earlier 1.2% may have been one lucky seed, though we did not repeat these seeds on the old rule.
More jitter is no defence.
