# The changes from 0e74836 to d4a03f1 on real processes

## Problem

These commits changed the flood, the choice and loss of routes, and the memory of searches. The runs test whether the benchmark gains, and whether
the promises hold. They measure all changes together, and attribute nothing to one of them.

## Method

    vesna-testnet generate bench-evening --seed 1 --output evening.jsonl
    vesna-testnet run evening.jsonl --output-directory out --work-directory /dev/shm
    vesna-checker evening.jsonl out/history.jsonl

Each version's `dist` build ran with its own harness, on an otherwise idle virtual machine with 32 cores (AMD EPYC). The generator and the checker are
those of d4a03f1. The evening ran alternately, 0e74836 first. The news ran on both versions at once, and seed 1 exceeded the 70% of CPU that we allow.
Every run is listed, and none was repeated. `bench-slow-lines`, `bench-copies` and `bench-shutdown` were not run.

Rates are median / slowest 5% in Mbit/s. *Search* is the median latency in seconds, *Upload* a node's mean in Mbit/s, and *Memory* the mean and the
largest peak in MB. *Breaks* are those of circuits at downloaders, and *CPU* is the machine's, in percent.

## The evening

No fetch stalled or failed, and the running count was level at 0.18 to 0.21.

| Seed | Version | Rate | From the warm-up | Completed | Recall, % | Search | Upload | Memory | Breaks | CPU | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0e74836 | 5.98 / 0.806 | 3.22 / 0.079 | 58 of 134 | 99.99 | 2.46 | 6.64 | 28.3; 39.0 | 0 | 50 | none |
| | d4a03f1 | 5.55 / 0.796 | 3.28 / 0.085 | 56 | 100.00 | 2.37 | 7.11 | 28.5; 38.7 | 2 | 50 | none |
| 2 | 0e74836 | 5.50 / 0.882 | 3.29 / 0.058 | 78 of 157 | 100.00 | 2.46 | 7.57 | 28.7; 43.9 | 0 | 54 | none |
| | d4a03f1 | 5.98 / 1.050 | 3.24 / 0.052 | 77 | 99.99 | 2.27 | 7.89 | 28.7; 40.7 | 0 | 51 | none |
| 3 | 0e74836 | 5.51 / 0.734 | 3.18 / 0.326 | 69 of 170 | 100.00 | 2.33 | 7.38 | 28.5; 45.1 | 0 | 53 | **`MatchingResults`** |
| | d4a03f1 | 5.30 / 0.630 | 3.33 / 0.331 | 68 | 100.00 | 2.23 | 7.56 | 28.5; 41.8 | 0 | 49 | **`MatchingResults`** |
| Pooled | 0e74836 | 5.63 / 0.806 | 3.29 / 0.085 | 205 of 461 | 100.00 | 2.41 | 7.20 | 28.5; 45.1 | 0 | | |
| | d4a03f1 | 5.61 / 0.796 | 3.27 / 0.092 | 201 | 100.00 | 2.29 | 7.52 | 28.6; 41.8 | 2 | | |

## Breaking news

Recall was 100.00% in every run. One fetch of d4a03f1 stalled, on seed 2.

| Seed | Version | The crowd's rate | From the warm-up | Completed | Search | Upload | Memory | Breaks | CPU | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0e74836 | 0.18 / 0.082 | 10.04 / 0.588 | 31 of 155 | 2.35 | 11.14 | 32.0; 54.5 | 8,704 | 72 | **`BoundedNodes`** |
| | d4a03f1 | 0.12 / 0.046 | 9.31 / 0.645 | 30 | 2.30 | 11.11 | 32.7; 49.5 | 13,724 | 74 | none |
| 2 | 0e74836 | 0.20 / 0.108 | 2.71 / 0.190 | 16 of 150 | 2.22 | 7.68 | 31.8; 52.9 | 8,718 | 65 | **`BoundedNodes`** |
| | d4a03f1 | 0.15 / 0.043 | 2.67 / 0.196 | 17 | 1.74 | 7.77 | 32.6; 47.6 | 14,781 | 68 | none |
| 3 | 0e74836 | 0.27 / 0.185 | 6.14 / 0.224 | 18 of 142 | 1.60 | 9.55 | 31.9; 50.1 | 4,042 | 66 | **`BoundedNodes`** |
| | d4a03f1 | 0.28 / 0.173 | 6.30 / 0.228 | 19 | 1.28 | 10.15 | 32.5; 45.3 | 5,278 | 67 | none |
| Pooled | 0e74836 | 0.22 / 0.107 | 6.62 / 0.210 | 65 of 447 | 2.05 | 9.46 | 31.9; 54.5 | 21,464 | | |
| | d4a03f1 | 0.19 / 0.052 | 6.25 / 0.224 | 66 | 1.72 | 9.68 | 32.6; 49.5 | 33,783 | | |

## Listening

`bench-evening --mirrors placed --listen-kbit 128 --seed 1` ran once, at 054b79e, and used 89% of the CPU. The first audio came after a median of 2.81 s and
a p95 of 5.63 s. All 100 playbacks started, 2 stalled, and the stalled time was 0.11%. The rate was 8.15 / 2.68, recall 100.00%, and the largest
node had 43.3 MB. The checker found no violation.

## What is worse, and what is open

- **The crowd's slowest 5% is lower on every seed, and by half pooled, with 57% more circuit breaks.** The cause was not isolated. eedf619, which no longer
  takes a timeout behind a long queue for a lost route, came later and was not measured here.
- The evening's rate did not change. Its searches are 5% quicker, and its nodes upload 4% more.
- Both versions have 126 violations of `MatchingResults` on seed 3 of the evening. Only the first of each run was kept. There, the query `march 2001`
  found names with the dates `2001-03-18` and `22.03.2001`, which is [the documented behaviour](../../docs/internals/search.md). The generator uses `march` as a topic,
  and the checker does not accept it as a month. The other 125 of each run were not read, and the checker is unchanged.
  That scenario has one query with `march` and a year, and 148 online files with such a date, which would explain all of them.

[Later runs of the news alone](release-comparison.md#the-suspected-regression) did not reproduce the halving.
