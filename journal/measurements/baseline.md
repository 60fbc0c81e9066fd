# The baseline

Later versions are measured against `da0f174`, an early commit that runs whole scenarios on real processes.
[Version 1's figures](version-1-figures.md) stand beside it.

It is not a naive design. It already had sealed routes, offers in place of full queries, holds that favour strong relays,
several coupled circuits per download, marking at relays and a paced uplink. The comparison therefore shows the tuning since
then, not the gain of those mechanisms, for which see [the flood](../flood.md), [several routes](../several-routes.md) and
[congestion control](../congestion-control.md).

## How the figures moved

500 real processes, seed 1, one run each. Each column holds many commits, so none isolates one change. The baseline ran
twice, which shows the noise. `ccef564` has no run of the plain peak. The last three figures of `5e96235` are from a
saturated machine; `37a2b48` with spare CPU gave 101%, 100% and 17.0–17.4 Mbit/s.

| | `da0f174` | `b94e8e7` | `ccef564` | `5e96235` |
| --- | --- | --- | --- | --- |
| Peak, median, Mbit/s | 6.04, 6.14 | 6.30 | | 7.80 |
| Peak, slowest 5%, Mbit/s | 0.76, 0.77 | 0.92 | | 1.12 |
| Peak, recall, % | 98.80, 98.81 | 98.92 | | 99.21 |
| Peak, median search latency, s | 3.05, 3.04 | 3.05 | | 2.54 |
| Peak, mean RSS, MB | 17.4, 17.5 | 19.2 | | 19.3 |
| Slow lines, recall, % | 92.92, 92.17 | 92.92 | 87.65 | 95.28 |
| Searches only, upload, Mbit/s | 1.31 | 1.34 | | 1.28 |
| Slow hop, rate kept, % | 98 | 88 | | 103 |
| Busy relay, moving 10 s after a restart, % | 70 | 100 | | 99.85 |
| 7 idle hops, 200 MB, Mbit/s | 14.0 | 17.4 | | 15.9–16.3 |

## What the runs showed

- Recall on mixed lines was 98.9% in every 10 s, with and without fetches. The first guess was a low estimate of the uplink,
  which was wrong: the estimates are unbiased. On seed 1 one holder with 1.05 Mbit/s would need 62% of its uplink for its own
  hits. Seeds 2 to 4 reach 100%, so one seed says little about recall.
- Slow lines lost five points of recall at `ccef564`, which repeated broad queries in full and so added 20 to 40% to the hits.
- In a crowd of 150, one fetch completed within 90 s at the baseline, and none within 120 s at `ccef564`. Until a first copy is
  complete nobody shares it again. The scenario also needs 240 s to show its figure, since most bytes move in the last third.
- The baseline's 3,414 breaks after a key rotation need not come from the rotation: the report counts every break in those 10 s.
- Some figures got worse: mean RSS by 1.3 MB, CPU with searches only from 1.29 to 1.49% (single runs; the same peak scenario
  varies by 9% between runs), and p95 latency on slow lines from 6.11 to 6.51 s.
- Three networks of 500 nodes, two of them at peak, saturate 32 cores. Such a run had a higher p95 latency and more
  circuit breaks, so `bench/targets.py` prints the machine's CPU use. Set-up alone also reaches 100% for a few seconds.
