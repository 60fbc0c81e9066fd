# Which download a queue serves first

## Problem

With entries, mirrors and holds by spare capacity, nearly every circuit has a queue somewhere. A trace of every circuit at the peak
showed that circuits reach their share in about one round trip and that duplicates are 0.4% of the chunks. So what is left to the
transfer protocol is how the capacity is divided. A fetch's rate includes about 2.7 s of search and first byte, so a short download
gains more from a larger share than a long one loses.

Figures are from `vesna-sim`, as median / slowest 5% in Mbit/s. Chunks were not hashed or encrypted, keyword searches were replaced by
their bandwidth, and the locator budget was scaled to the network. Unfinished fetches count with their rate so far.

| Name | Scenario |
| --- | --- |
| *Mirrored* | `peak --nodes 1200 --fetch-load 1.7 --mirrors placed`, 100 s: 342 fetches, 0.17 running per node. Two seeds gave 11.0 / 4.4 and 10.6 / 4.4, so differences below 0.5 / 0.2 are noise. |
| *Weak, steady* | Ten holders of 0.9 to 5.8 Mbit/s, each half loaded by its own fetches for an hour: 164 fetches |
| *Weak, peak* | The fetches of a 40,000-node peak whose only holder has less than 6 Mbit/s (7.4% of all), for 550 of those holders, in a network of 1,000: 456 fetches. Their median is about the 4th percentile of all fetches. |

In *mirrored*, 52% of the queueing was at relays (19% at those below fiber), 28% at the downloader's entry and 20% at the source.

## Weights at relays

| Weight of a download, down to 1/8 | Mirrored | Files over 80 MB, geometric mean |
| --- | --- | --- |
| Equal | 10.75 / 4.46 | 14.1 |
| **8 MB ÷ bytes received** | **11.24 / 4.99** | 14.2 |

The following were run on slightly earlier code, where equal weights gave 10.4 to 11.0 / 4.4, and the chosen rule 10.7 to 11.0 / 5.1.

| Variant | Mirrored |
| --- | --- |
| 8 MB ÷ bytes remaining | 10.93 / 4.82, and it shows the size to every relay |
| 4 MB ÷ bytes received, down to 1/32 | 10.81 / 4.99 |
| 4 Mbit/s ÷ the download's rate | 10.30 / 4.50 |
| Applied by the source, from the bytes of that circuit | 10.23 / 4.19 and 10.67 / 4.51 |

We wanted the last, since it needs no field and no trust. But a circuit knows only its own bytes, so every replaced circuit started
again at full weight. With the chosen rule, a relay that sees only a later circuit learns roughly how much the download has received.

## Weights at the source

The source's own queue is invisible to relays, so it can use the remaining size: the weight is (6 MB ÷ bytes remaining)².

| Least weight | Weak, steady | Weak, peak |
| --- | --- | --- |
| Equal weights | 2.43 / 0.98 | 0.89 / 0.19 |
| By bytes received only | 2.66 / 1.14 | 0.90 / 0.17 |
| 1/4 | | 0.91 / 0.15 |
| **1/8** | | **1.00 / 0.13** |
| 1/32 | 2.93 / 1.58 | 0.95 / 0.05 |
| 1/512 | 2.97 / 1.63, with 22 circuits shed | |

We first chose 1/32 from the steady case. On a peak of 1,200 nodes without mirrors, that lowered the slowest 5% from 0.64 to 0.44: the
slowest holders are overloaded, and there the large files starved. The chosen floor raises the median of those fetches by 12%, and
costs the slowest twentieth of them a third.

## The end of a download

A full queue drops a flow's newest cells, and a loss was noticed only when a later cell arrived. So the loss of the last chunks waited
for a timeout of over 2 s. Each row adds one change; 200 MB across 7 hops of 2 Gbit/s, median and worst of 12 seeds.

| Change | Mbit/s |
| --- | --- |
| None | 185 (121) |
| Losses are also detected by the timer, and a circuit requests its own overdue chunks again | 223 (196) |
| A delay that a queue marks for lack of memory is not subtracted from the round trip | 230 (182) |
| The rate is measured over 200 ms once that holds 64 chunks | 252 (192) |

On *mirrored*, the first change moved the median from 10.99 to 11.24. The last, with the source's weights, gave 11.67 / 5.06,
and the final code 11.61 / 5.16 and 11.47 / 4.75 on two seeds.
Tripling instead of doubling above the marks' cap gave 238 by itself, and was not kept, since it overshoots a line of 100 Mbit/s.

None of these changes a lossy path of 7 hops at 20 Mbit/s: 4.0 s for 5 MB, and 14.8 and 16.8 Mbit/s for 20 and 200 MB. The simulator
paces at 95% of the line and its links have a slow start of about 0.5 s, which real links do not.

On real processes, on a machine whose cores were 96% busy, three runs of `idle-hops` gave these figures from the hit. The last
column is the same line of nodes without delay or loss, at 10 Gbit/s.

| 5 MB | 20 MB | 200 MB | 200 MB, unshaped |
| --- | --- | --- | --- |
| 3.5 to 3.8 s | 15.3 to 15.9 | 17.6 to 17.7 | 210, 244, 246 |

The target of 3 s for 5 MB is missed. The first byte takes 0.8 s and the cells 2.3 s at the line's rate. A mark is rounded down to
half an octave, so we tried starting a download's first circuit at 1.19 times its mark. That took 5 MB from 3.96 to 3.85 s in the
simulator, but *mirrored* from 11.61 and 11.47 to 11.35 and 11.19. The peak matters more, so it was not kept.

## What gained nothing

On *mirrored*, against 10.6 to 11.0 / 4.4 with equal weights, or 11.0 to 11.2 / 5.0 in the rows marked *.

| Attempt | Result |
| --- | --- |
| Eight circuits; three* | 11.31 / 4.43; 10.63 / 4.69 |
| Further circuits up to 96 Mbit/s instead of 24; up to 14* | 10.59 / 4.32; 10.94 / 4.85 |
| Starting at 1.5 times the hit's mark; at 0.7 times* | 10.04 / 4.30, with twice the drops; 10.80 / 5.01 |
| A queue target of 130 ms | 10.96 / 4.39 |
| Replacing slow circuits after 2.5 s instead of 5 | 10.26 / 4.30 |
| Opening circuits and duplicating chunks nearer to the end | 10.70 / 4.36 |
| Circuits not coupled | 10.85 / 4.28 |
| Locators for downloads with 7 s to go instead of 15* | 11.25 / 4.52 |
| The same, with twice the locators* | 11.32 / 5.05 |

More routes take capacity from other downloads at this load. The median follows the number of hops and of weak relays on a route.
