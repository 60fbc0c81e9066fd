# Pages that loss cannot multiply

## Problem

On `bench-slow-lines`, the pages of broad searches displaced the downloads. A searcher read few new files as few left, so lost hits raised
its share. If no hit with *more* arrived, the share became 1, for which every large holder sent up to 600 hits.

## Changes

1. **Loss never raises the share.** Each holder of many matches ends every page with an end hit, and the share rises only by the
   fraction of those that arrive. While no holder has said *more*, a round is a *check*, which such holders answer with one hit.
2. **Only a series is paged through** from 200 queries a second, unless the user asks for more. Both are in 01f1b718.
3. **Hits yield to waiting data** (812af9ff): background and redundant ones from 8 to 4% of the uplink, pages from 34 to 10%, broad ones to 30%.

A search without a reader was already paused. The simulator's readers never leave, so it does not show that.

## Results

Simulated, one run each, on the unchanged preset. Rates are median / slowest 5% in Mbit/s, of all fetches including the warm-up's (141 and 170).

| Version | Seed 1 | Seed 2 | Recall, % | Search traffic, Mbit/s a node | Breaks |
| --- | --- | --- | --- | --- | --- |
| 0642c283, before | 0.39 / 0.026 | 0.41 / 0.037 | 96.6; 99.1 | 2.15; 2.34 | 82; 91 |
| 1 and 2 | 0.63 / 0.089 | not run | 99.99 | 1.27 | 3 |
| **1, 2 and 3** | **0.63 / 0.129** | **0.73 / 0.086** | 100; 99.9 | 1.24; 1.30 | 2; 16 |

The measured fetches of both seeds go from 0.31 / 0.022 to 0.60 / 0.165. The third change adds 3% to each fetch on seed 1, which is within the
noise. The first two were not measured apart.

## Options that were not built

| Option | Why not |
| --- | --- |
| A holder sends at most its part of a page | A small limit shows that two files which never come together have one holder. |
| A share grows at most fourfold in a round | It still grows under total loss, and costs a series of 9 holders a round. |
| A count in the hit with *more* | It would identify the holder across queries. |

## What a liar can do

Forged end hits let the share rise as it did before. Forged hits with *more* stop a search at 17 and no longer at 65, as *incomplete*. An entry
that reports a busy network stops its client's broad searches early, which it could do by dropping them.
