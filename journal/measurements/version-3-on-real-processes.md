# Version 3 on real processes

## Problem

The changes of protocol version 3 were tuned in the simulator. On real processes, version 2 (4fc8f42) had
[half the first release's rate](../realistic-benchmark.md) on slow lines. These runs test whether the gain is real, and whether the promises
still hold. They measure all changes together, and attribute nothing to one of them.

All ran on otherwise idle virtual machines with 32 cores (AMD EPYC), with `dist` builds. Every run is listed, and none was repeated.

## Slow lines

    bench/compare.py run out 4fc8f42 541e953 --scenarios bench-slow-lines

The script's steps were run separately: the harness of 541e953 around each node, one file for each seed, and the versions in turn,
4fc8f42 first. Rates are median / slowest 5% in Mbit/s. *Running* is per node, in the first and the last third. No fetch failed, and no
run had a warning. The histories were not given to the checker.

| Seed | Version | Rate | From the warm-up | Completed | Stalled | Running | Recall, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4fc8f42 | 0.32 / 0.043 | 0.51 / 0.063 | 5 of 32 | 0 | 0.173, 0.194 | 99.89 |
| | 541e953 | 0.93 / 0.279 | 1.03 / 0.144 | 6 of 32 | 0 | 0.164, 0.166 | 100.00 |
| 2 | 4fc8f42 | 0.85 / 0.255 | 0.57 / 0.069 | 4 of 31 | 0 | 0.232, 0.238 | 99.94 |
| | 541e953 | 1.81 / 0.268 | 1.01 / 0.243 | 12 of 31 | 0 | 0.219, 0.193 | 100.00 |
| 3 | 4fc8f42 | 0.54 / 0.149 | 0.52 / 0.054 | 4 of 32 | 0 | 0.206, 0.215 | 100.00 |
| | 541e953 | 1.20 / 0.355 | 1.07 / 0.209 | 9 of 32 | 0 | 0.198, 0.171 | 100.00 |
| 4 | 4fc8f42 | 0.67 / 0.006 | 0.69 / 0.168 | 4 of 39 | 1 | 0.243, 0.255 | 99.44 |
| | 541e953 | 1.49 / 0.068 | 1.21 / 0.141 | 8 of 39 | 0 | 0.238, 0.219 | 100.00 |
| 5 | 4fc8f42 | 0.58 / 0.002 | 0.65 / 0.016 | 6 of 28 | 1 | 0.183, 0.190 | 97.55 |
| | 541e953 | 0.93 / 0.213 | 1.15 / 0.188 | 8 of 28 | 0 | 0.170, 0.155 | 100.00 |
| Pooled | 4fc8f42 | 0.61 / 0.043 | 0.57 / 0.059 | 23 of 162 | 2 | 0.208, 0.218 | 99.37 |
| | 541e953 | 1.24 / 0.217 | 1.11 / 0.182 | 43 of 162 | 0 | 0.198, 0.181 | 100.00 |

Each cell has 4fc8f42, then 541e953. The last two columns are sums of `seen_query_count` and `dropped_cell_count` over all nodes.

| Seed | CPU of a node, % | Of the machine, % | Mean memory, MB | Largest, MB | Mean upload, Mbit/s | Queries seen, millions | Dropped cells, thousands |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.1; 1.7 | 41; 34 | 26.8; 30.0 | 35.4; 38.7 | 2.49; 1.81 | 28.1; 23.4 | 291; 65 |
| 2 | 2.1; 1.9 | 42; 36 | 27.2; 30.4 | 35.4; 38.4 | 2.89; 2.40 | 27.4; 22.8 | 241; 78 |
| 3 | 2.4; 2.1 | 48; 40 | 26.8; 30.4 | 34.4; 37.9 | 2.75; 2.28 | 27.2; 22.8 | 249; 85 |
| 4 | 2.2; 2.1 | 43; 40 | 26.8; 30.5 | 36.2; 43.8 | 2.76; 2.37 | 26.1; 22.9 | 185; 90 |
| 5 | 2.1; 1.9 | 41; 36 | 26.7; 30.1 | 37.1; 43.1 | 2.47; 1.97 | 26.8; 22.8 | 179; 68 |
| Pooled | 2.2; 1.9 | | 26.9; 30.3 | 37.1; 43.8 | 2.67; 2.17 | 135.5; 114.8 | 1,145; 386 |

## Faults

    vesna-testnet generate faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6 --seed 1 --output faults.jsonl
    vesna-testnet run faults.jsonl --output-directory out --work-directory /dev/shm
    vesna-checker faults.jsonl out/history.jsonl

These ran at 80b5b98, with the options and the rules of the earlier runs, at 39 to 45% of the machine's CPU. `NoRefetch` and
`QuickRestart` had no case.

| Seed | Violated | Recall, % | Completed attempts | Slowest report of a break, s | Mean memory, MB | Largest, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | none | 99.76 | 110 of 159 | 8.5 | 34.1 | 51.9 |
| 2 | none | 99.50 | 107 of 163 | 8.9 | 34.9 | 48.0 |
| 3 | none | 99.40 | 122 of 154 | 13.9 | 34.3 | 48.6 |
| 4 | **`BoundedNodes`** | 99.59 | 121 of 162 | 11.8 | 34.4 | **51.8** |
| 5 | none | 99.34 | 97 of 145 | 8.0 | 34.0 | 44.1 |

On seed 4, node 68 used 51,843,072 bytes, above its limit of 50,963,750. The limit grows with a node's shared files, and the largest
node of seed 1 kept its own. Version 2, at 5287984, had no violation and at most 48.3 MB.

At 413be53, seed 4 ran once more, and had no violation at 50.1 MB. That margin is within the noise.

## The evening and breaking news

4fc8f42 and 413be53 ran alternately on three seeds. Only these pooled figures were kept, and the histories were not given to the checker.

| Preset | Figure | 4fc8f42 | 413be53 |
| --- | --- | --- | --- |
| `bench-evening` | Rate | 4.77 / 0.43 | 5.68 / 0.71 |
| | Completed, of 461 attempts | 180 | 197 |
| | Recall, % | 99.13 | 99.99 |
| `bench-news` | The crowd's rate | 0 / 0 | 0.23 / 0.10 |
| | Recall of the news, % | 42 | 100 |
| | Completed; stalled | 66; 221 | 62; 0 |
| | The largest node, MB | at most 48.9 | 51.7 to 56.2 |

The host was contended during the evening's runs, which may overstate that gain.

## What is worse, and what is open

- **Memory rose by 3.4 MB for the mean node on slow lines, and seed 4 of the faults breaks the bound.** The duplicate filter grew by
  2 MiB. The rest was not examined. This seed [has broken the bound before](../bugs/source-seals-too-far-ahead.md).
- Two later changes keep the filter's pages for an overload unwritten: its checksums are ordered by their index in the bucket, and each bucket's second half
  is apart from its first. The second lowered the peak of a debug node with 20,000 waiting downloads from 28.2–28.4 to 27.3–27.4 MB (six runs each). Halves of
  four and twelve entries would save 0.5 MB more at first, but the peak's load would touch all their pages within about 20 minutes (calculated).
- The pooled rate meets the target of 1.1 / 0.2, but the median of seeds 1 and 5 and the slowest 5% of seed 4 do not. The slowest 5%
  rests on 8 fetches. That of the 592 fetches from the warm-up is 0.18, and on seed 4 it is below that of 4fc8f42.
- The faster version ends with 0.18 running fetches for each node, because the arrivals are fixed. The report calls seeds 2 and 3 falling.
- The report does not separate search traffic from data, so only the total upload and the count of queries are measured.
- On seed 3, the virtual CPUs waited 178 s in total for the host with 4fc8f42, and 17 s with 541e953, against under 5 s on the other
  seeds. That may understate 4fc8f42, whose earlier run of that seed had a median of 0.61. Its pooled median is the same as then.
- The first release was not run again. Its 1.12 / 0.14 comes from the earlier runs of these seeds.
