# Virtual hops

An end pretends to have relays behind it. They cost search latency and round trip, so each needs to
buy something that [the benchmark](anonymity-benchmark.md) can measure. Without any, every guesser
that counts slots or times a response has a precision of 100%.

## Calibration

Circuits without virtual hops, 1,000 nodes, behind a fiber line. Medians, in ms:

| Real hops behind the friend | 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Least round trip | 5 | 69 | 125 | 177 | 226 | 270 |
| Query to hit | 50 | 327 | 583 | 812 | 1,044 | 1,194 |
| Median less least round trip | 10 | 106 | 191 | 225 | 245 | 268 |

So a hop has a round trip of about 50 ms and delays a query by 180 ms more. The first guess was
80 and 140 ms, with 3% of jitter. Calibrating alone, with fresh jitter and holds, left the speed as
it was and lowered the source's precision on strong lines: hit timing from 51% to 42%, round trips
from 71% to 62%, and the share exposed by all features together from 35% to 2%.

## The table

A model added drawn hops to those recorded circuits and trained a classifier on the result. It is
pooled over links, so its figures are lower than the benchmark's. Each cell is the precision at 50%
recall on strong lines, with the recall at 90% precision in brackets.

| Weights from 0 hops up | Mean | Source, slots | Source, all | Downloader, all |
| --- | --- | --- | --- | --- |
| Doubling, 0 to 8 (first design) | 6.9 | 43 (0) | 75 (4) | 58 (9) |
| Doubling, 0 to 4 | 3.2 | 50 (4) | 80 (12) | 63 (16) |
| 1, 2, 4, 4, 4, 4 | 3.1 | 41 (6) | 73 (10) | 59 (18) |
| 1, 2, 4, then 6 up to 7 | 4.3 | 35 (4) | 69 (8) | 50 (13) |
| 1, 2, 4, then 6 up to 10 | 5.9 | 27 (1) | 63 (1) | 44 (9) |
| Flat, 0 to 10 | 5.0 | 26 (9) | 64 (12) | 42 (18) |

A doubling table bounds the odds that any one count gives, but nearly all its draws are in the top
three, so it adds little uncertainty for its cost. A flat top with a short ramp is both shorter and
better. No table comes near the target, and only 20 slots are free for both ends.

Variants of the fourth row:

| Change | Source, all | Downloader, all | Verdict |
| --- | --- | --- | --- |
| None (jitter of 6 ms a hop) | 69 (8) | 50 (13) | |
| Half the delays, twice the jitter | 86 (37) | 74 (32) | Slots without their time show. |
| No jitter | 96 (74) | 78 (31) | Jitter is the cheapest defence. |
| Jitter of 20 ms a hop | 69 (7) | 46 (11) | 10 ms was taken. |
| A keyed cap on the source's rate and marks, from 16 Mbit/s up | 66 (6) | | Not built. |
| The same from 8 Mbit/s | 68 (5) | | Not built. |
| The same from 2 Mbit/s | 64 (7) | | Not built. |

A cap that only lowers marks and rate buys next to nothing, because a real bottleneck also queues.
One that queued like the lines behind a relay would cost what those lines cost.

## Hops that are the same for all files

The first design gave 99.6% of sources four such hops. A constant hides nothing: the highest count
in a series of eight files gave the distance exactly. In the benchmark, at 1,000 nodes:

| Hops per file + per node | Series: precision, weak / strong | Links passing |
| --- | --- | --- |
| Doubling to 8, + 4 | 80 / 78 | 0% |
| Ramp to 10, + none | 88 / 58 | 12% |
| Ramp to 7, + ramp to 5 | 39 / 15 | 97% |
| Ramp to 8, + ramp to 4, own first hold (chosen) | 24 / 17 | 100% |

A friend that also repeats its queries, or knows one series of the suspect, still wins on most
links.

## Cost

2,000 nodes on mixed lines, 0.2 downloads per node, 30 searches a second, 231 fetches, one seed.
Own queries are held like relayed ones in all rows.

| Mean hops at downloader + source | Fetch rate, median / p5, Mbit/s | Search, median / p95, s |
| --- | --- | --- |
| 6.9 + 10.9, calibrated | 7.35 / 1.16 | 3.16 / 4.17 |
| 4.8 + 7.3 (chosen) | 8.02 / 1.18 | 2.34 / 3.58 |
| 3.1 + 3.1 | 9.23 / 1.33 | 1.51 / 2.28 |
