# 0.3.0 against the two earlier releases

## Method

    bench/compare.py run out 17839cf 4fc8f42 09b72b9 --seeds 1 2 3
    vesna-checker scenario.jsonl history.jsonl

The script's steps were run separately, on otherwise idle virtual machines with 32 cores (AMD EPYC): one network at a time, in real time, and the versions
in turn on each file. 17839cf is the first release, built with `release`. 4fc8f42 is 0.2.1. It and the later commits were built with `dist`. The earlier versions
ran in the harness of 09b72b9. A second machine ran the evening, the copies and 17839cf's news, with b7cc18c and its checker.
That commit has c8959d0, which holds more locators, but not 3ffcd85 or 3a11c38. Every run is listed, and none was repeated. [Performance](../../docs/internals/performance.md#the-benchmark) has the summary.

Rates are median / slowest 5% in Mbit/s. *Running* is per node, in the first and the last third. *Search* is the median latency in seconds, *Upload* a node's mean in Mbit/s,
and *Memory* the mean and the largest peak in MB. *CPU* is a node's mean in percent of a core, then the machine's. *Breaks* are those of circuits at downloaders.

## Slow lines

| Seed | Version | Rate | From the warm-up | Completed | Stalled; failed | Running | Recall, % | Search | Upload | Memory | CPU | Breaks | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17839cf | 0.88 / 0.055 | 0.86 / 0.108 | 7 of 32 | 0; 1 | 0.162, 0.162 | 87.04 | 4.72 | 2.43 | 19.3; 24.8 | 1.9; 36 | 0 | `NoFailure`, `Recall` |
| | 4fc8f42 | 0.35 / 0.039 | 0.55 / 0.054 | 3 | 1; 0 | 0.174, 0.195 | 99.90 | 3.12 | 2.46 | 26.8; 35.8 | 2.1; 41 | 26 | none |
| | 09b72b9 | 0.93 / 0.296 | 1.10 / 0.167 | 6 | 0; 0 | 0.164, 0.162 | 100.00 | 2.49 | 1.96 | 27.7; 36.0 | 1.7; 32 | 0 | none |
| 2 | 17839cf | 1.66 / 0.285 | 0.91 / 0.201 | 9 of 31 | 0; 0 | 0.228, 0.204 | 92.84 | 4.67 | 2.72 | 19.5; 23.7 | 1.6; 31 | 0 | `NoFailure`, `Recall` |
| | 4fc8f42 | 0.80 / 0.158 | 0.58 / 0.092 | 3 | 0; 0 | 0.234, 0.241 | 99.91 | 2.94 | 2.86 | 27.2; 35.2 | 2.2; 42 | 11 | none |
| | 09b72b9 | 1.98 / 0.362 | 1.08 / 0.244 | 11 | 0; 0 | 0.218, 0.195 | 100.00 | 2.43 | 2.49 | 28.1; 35.4 | 1.8; 34 | 0 | none |
| 3 | 17839cf | 1.08 / 0.370 | 0.73 / 0.191 | 8 of 32 | 0; 0 | 0.206, 0.199 | 93.04 | 5.05 | 2.75 | 19.7; 24.7 | 1.7; 33 | 0 | `NoFailure`, `Recall` |
| | 4fc8f42 | 0.54 / 0.143 | 0.53 / 0.059 | 3 | 0; 0 | 0.206, 0.211 | 99.98 | 3.02 | 2.74 | 26.9; 33.6 | 2.0; 40 | 22 | none |
| | 09b72b9 | 1.37 / 0.373 | 1.08 / 0.202 | 8 | 0; 0 | 0.200, 0.173 | 100.00 | 2.51 | 2.35 | 28.1; 34.7 | 1.8; 35 | 0 | none |
| 1 to 3 | 17839cf | 1.08 / 0.287 | 0.83 / 0.150 | 24 of 95 | 0; 1 | 0.199, 0.188 | 90.97 | 4.80 | 2.63 | 19.5; 24.8 | 1.7 | 0 | |
| | 4fc8f42 | 0.49 / 0.108 | 0.56 / 0.063 | 9 | 1; 0 | 0.205, 0.215 | 99.93 | 3.02 | 2.69 | 26.9; 35.8 | 2.1 | 59 | |
| | 09b72b9 | 1.42 / 0.301 | 1.09 / 0.198 | 25 | 0; 0 | 0.194, 0.177 | 100.00 | 2.48 | 2.27 | 28.0; 36.0 | 1.7 | 0 | |
| 4 | 09b72b9 | 0.99 / 0.055 | 1.15 / 0.348 | 8 of 39 | 0; 0 | 0.233, 0.215 | 100.00 | 2.42 | 2.40 | 28.1; 39.0 | 1.8; 34 | 0 | none |
| 1 to 4 | 09b72b9 | 1.33 / 0.242 | 1.12 / 0.202 | 33 of 134 | 0; 0 | 0.204, 0.186 | 100.00 | 2.46 | 2.30 | 28.0; 39.0 | 1.8 | 0 | |

During the three runs of seed 1, the virtual CPUs waited 94 s in total for the host, against under 4 s on the other seeds. On seed 4, the first release
[had 1.20 / 0.062](../realistic-benchmark.md#every-run), and 541e953 [had 1.49 / 0.068](version-3-on-real-processes.md#slow-lines). So the target's
"no worse than the first release" holds for the pooled rate, and not on every seed.

## The evening

116 of the 461 attempts have no copy online, and 18 no entry, or 14 on 17839cf, which has no entries and needs only a friend.

| Seed | Version | Rate | From the warm-up | Completed | Stalled; failed | Running | Recall, % | Search | Upload | Memory | CPU | Breaks | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17839cf | 3.67 / 0.848 | 3.32 / 0.077 | 47 of 134 | 0; 0 | 0.187, 0.202 | 99.52 | 3.70 | 6.27 | 19.1; 25.6 | 1.8; 46 | 0 | none |
| | 4fc8f42 | 4.85 / 0.265 | 2.80 / 0.026 | 51 | 1; 0 | 0.188, 0.209 | 99.44 | 2.54 | 7.12 | 26.6; 37.7 | 2.1; 53 | 35 | none |
| | b7cc18c | 5.66 / 0.716 | 3.25 / 0.089 | 57 | 0; 0 | 0.180, 0.186 | 100.00 | 2.34 | 7.06 | 28.5; 38.9 | 2.0; 51 | 0 | none |
| 2 | 17839cf | 3.96 / 1.033 | 3.28 / 0.123 | 62 of 157 | 0; 1 | 0.196, 0.197 | 98.80 | 3.57 | 6.84 | 19.4; 29.7 | 1.6; 40 | 0 | `NoFailure` |
| | 4fc8f42 | 5.04 / 0.417 | 2.38 / 0.017 | 70 | 1; 1 | 0.198, 0.217 | 97.79 | 2.46 | 7.75 | 27.0; 41.7 | 2.1; 55 | 26 | `Recall` |
| | b7cc18c | 5.74 / 0.930 | 3.28 / 0.057 | 76 | 0; 0 | 0.192, 0.202 | 100.00 | 2.26 | 7.74 | 28.8; 42.5 | 1.9; 49 | 0 | none |
| 3 | 17839cf | 3.93 / 0.673 | 3.45 / 0.306 | 68 of 170 | 0; 0 | 0.203, 0.208 | 99.70 | 3.70 | 6.95 | 19.3; 27.0 | 1.6; 40 | 0 | none |
| | 4fc8f42 | 4.96 / 0.461 | 2.67 / 0.236 | 64 | 0; 0 | 0.197, 0.211 | 100.00 | 2.41 | 7.86 | 26.8; 41.0 | 2.2; 56 | 0 | none |
| | b7cc18c | 5.71 / 0.687 | 3.55 / 0.342 | 68 | 0; 0 | 0.188, 0.187 | 100.00 | 2.14 | 7.55 | 28.6; 39.6 | 1.9; 50 | 0 | none |
| Pooled | 17839cf | 3.87 / 0.848 | 3.32 / 0.146 | 177 of 461 | 0; 1 | 0.195, 0.203 | 99.33 | 3.66 | 6.69 | 19.3; 29.7 | 1.6 | 0 | |
| | 4fc8f42 | 5.00 / 0.461 | 2.57 / 0.034 | 185 | 2; 1 | 0.194, 0.212 | 99.06 | 2.47 | 7.58 | 26.8; 41.7 | 2.1 | 61 | |
| | b7cc18c | 5.71 / 0.783 | 3.35 / 0.093 | 201 | 0; 0 | 0.187, 0.192 | 100.00 | 2.24 | 7.45 | 28.7; 42.5 | 2.0 | 0 | |

The virtual CPUs waited 96, 2 and 52 s for the host during the three seeds. d4a03f1 [had 5.61 / 0.796](speed-changes-on-real-processes.md#the-evening), so c8959d0 has no visible cost.

## Copies

No fetch stalled or failed.

| Seed | Version | Rate | From the warm-up | Completed | Running | Recall, % | Search | Upload | Memory | CPU | Breaks | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 17839cf | 12.84 / 5.04 | 14.02 / 4.63 | 100 of 106 | 0.155, 0.093 | 99.51 | 1.98 | 10.33 | 23.5; 34.4 | 3.9; 32 | 0 | none |
| | 4fc8f42 | 15.10 / 6.46 | 11.71 / 5.18 | 100 | 0.156, 0.109 | 100.00 | 0.99 | 14.94 | 36.5; 49.9 | 7.6; 64 | 0 | none |
| | b7cc18c | 17.06 / 7.09 | 16.94 / 6.72 | 101 | 0.132, 0.075 | 100.00 | 0.92 | 12.46 | 34.4; 46.4 | 5.5; 46 | 0 | none |
| 2 | 17839cf | 13.49 / 2.26 | 10.96 / 1.44 | 103 of 116 | 0.164, 0.165 | 99.65 | 1.91 | 10.77 | 23.8; 35.4 | 4.0; 33 | 4 | none |
| | 4fc8f42 | 16.22 / 3.53 | 11.08 / 1.97 | 106 | 0.161, 0.163 | 99.99 | 0.96 | 16.06 | 37.0; 55.0 | 7.8; 65 | 0 | `BoundedNodes` |
| | b7cc18c | 21.00 / 4.01 | 12.61 / 1.96 | 109 | 0.135, 0.133 | 100.00 | 0.88 | 13.85 | 34.7; 46.6 | 5.5; 46 | 0 | none |
| 3 | 17839cf | 13.52 / 4.02 | 12.13 / 4.65 | 105 of 114 | 0.127, 0.137 | 99.67 | 1.93 | 10.55 | 23.7; 34.5 | 4.0; 32 | 0 | none |
| | 4fc8f42 | 11.83 / 4.43 | 11.15 / 5.05 | 100 | 0.139, 0.166 | 99.99 | 1.11 | 15.57 | 37.4; 55.6 | 8.4; 79 | 0 | `BoundedNodes` |
| | b7cc18c | 16.79 / 4.44 | 15.79 / 6.53 | 103 | 0.096, 0.136 | 100.00 | 0.90 | 13.79 | 34.9; 50.7 | 6.2; 56 | 0 | none |
| Pooled | 17839cf | 13.23 / 4.08 | 13.07 / 3.45 | 308 of 336 | 0.149, 0.132 | 99.61 | 1.94 | 10.55 | 23.7; 35.4 | 4.0 | 4 | |
| | 4fc8f42 | 14.72 / 4.54 | 11.20 / 4.11 | 306 | 0.152, 0.146 | 99.99 | 1.02 | 15.52 | 37.0; 55.6 | 8.0 | 0 | |
| | b7cc18c | 17.85 / 5.80 | 14.84 / 4.33 | 313 | 0.121, 0.115 | 100.00 | 0.90 | 13.37 | 34.7; 50.7 | 5.7 | 0 | |

**The host was busy:** the virtual CPUs waited 312, 236 and 1,261 s during the three seeds. That probably understates 4fc8f42 on seed 3, which used 79% of the machine.
The largest node of b7cc18c is within its bound only by the allowance for its shared files.

## Breaking news

| Seed | Version | The crowd's rate | From the warm-up | Completed | Stalled; failed | Recall of the news, % | Search | Upload | Memory | CPU | The busiest node's CPU | Breaks | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4fc8f42 | 0 / 0 | 7.87 / 0.550 | 30 of 155 | 35; 27 | 41.71 | 2.24 | 11.46 | 29.6; 47.7 | 3.3; 32 | 16 | 6,760 | none |
| | 0e74836 | 0.19 / 0.068 | 10.44 / 0.574 | 29 | 0; 0 | 100.00 | 2.48 | 10.63 | 31.7; 53.3 | 3.3; 33 | 31 | 9,609 | `BoundedNodes` |
| | 09b72b9 | 0.15 / 0.049 | 9.28 / 0.579 | 30 | 0; 0 | 100.00 | 2.03 | 10.73 | 32.5; 47.8 | 3.4; 33 | 35 | 11,053 | none |
| 2 | 4fc8f42 | 0 / 0 | 2.50 / 0.163 | 19 of 150 | 61; 19 | 41.76 | 1.82 | 8.84 | 29.2; 42.0 | 3.1; 30 | 14 | 8,653 | none |
| | 0e74836 | 0.29 / 0.141 | 2.81 / 0.189 | 16 | 0; 0 | 100.00 | 1.91 | 7.69 | 31.5; 52.0 | 3.0; 30 | 28 | 6,491 | `BoundedNodes` |
| | 09b72b9 | 0.28 / 0.195 | 2.50 / 0.189 | 17 | 0; 0 | 100.00 | 1.33 | 7.72 | 32.4; 43.1 | 2.9; 29 | 23 | 3,144 | none |
| 3 | 4fc8f42 | 0 / 0 | 5.65 / 0.166 | 19 of 142 | 56; 22 | 42.33 | 1.88 | 10.78 | 29.4; 48.1 | 3.4; 33 | 16 | 8,296 | none |
| | 0e74836 | 0.28 / 0.206 | 5.93 / 0.222 | 18 | 0; 0 | 100.00 | 2.30 | 9.55 | 31.5; 53.8 | 3.0; 30 | 25 | 1,243 | `BoundedNodes` |
| | 09b72b9 | 0.26 / 0.122 | 6.70 / 0.230 | 18 | 0; 0 | 100.00 | 1.77 | 10.43 | 32.5; 48.6 | 3.0; 30 | 30 | 8,666 | none |
| 1 | 17839cf | 0 / 0 | 7.38 / 0.517 | 25 of 155 | 41; 71 | 19.18 | 2.95 | 9.14 | 22.1; 31.1 | 3.4; 34 | 8 | 2,234 | none |
| 2 | 17839cf | 0 / 0 | 2.59 / 0.148 | 19 of 150 | 32; 71 | 19.11 | 2.72 | 6.99 | 22.0; 30.0 | 3.2; 31 | 7 | 1,799 | none |
| 3 | 17839cf | 0 / 0 | 4.80 / 0.179 | 18 of 142 | 32; 77 | 19.35 | 3.30 | 8.76 | 22.0; 31.2 | 3.1; 30 | 8 | 1,728 | none |
| Pooled | 17839cf | 0 / 0 | 5.15 / 0.166 | 62 of 447 | 105; 219 | 19.21 | 2.98 | 8.30 | 22.0; 31.2 | 3.2 | 8 | 5,761 | |
| | 4fc8f42 | 0 / 0 | 5.87 / 0.170 | 68 | 152; 68 | 41.93 | 1.95 | 10.36 | 29.4; 48.1 | 3.2 | 16 | 23,709 | |
| | 0e74836 | 0.26 / 0.093 | 6.09 / 0.214 | 63 | 0; 0 | 100.00 | 2.22 | 9.29 | 31.6; 53.8 | 3.1 | 31 | 17,343 | |
| | 09b72b9 | 0.24 / 0.089 | 6.35 / 0.228 | 65 | 0; 0 | 100.00 | 1.70 | 9.63 | 32.5; 48.6 | 3.1 | 35 | 22,863 | |

17839cf ran later, and not in turn with the others. Every break of the two releases was `source_busy`, and every later one `congested`. On 09b72b9, the running count rises from 0.33 to 0.57.
The checker passes both releases although most of the crowd gets nothing, so its verdict says little about this overload.

### The suspected regression

[Side by side](speed-changes-on-real-processes.md#breaking-news), at 65 to 74% of the CPU, the crowd had 0.22 / 0.107 on 0e74836 and 0.19 / 0.052 on d4a03f1, with 21,000 and
34,000 breaks. The suspects were 6fa605b, ecf6d3b and 00d762b. These attempts on a shared machine did not settle it:

| Attempt | The crowd's rate |
| --- | --- |
| Two `release` builds at once, in real time | Invalid: the machine was overloaded, and recall was 62 to 100% |
| Seed 1 at dilation 2: 3a903bc; ed61707 | 0.26 / 0.16; 0.24 / 0.16 |
| 0e74836 in real time, beside a build | 0.01 / 0 |

**Run alone, the halving does not recur:** the slowest 5% is 0.089 against 0.093, lower on two seeds and higher on one. A smaller loss is not excluded.
The median is lower on all three seeds, by 3 to 21%, and there are 32% more breaks in total, though half as many on seed 2. No suspect was reverted.

**The crowd depends on the machine's load.** Seed 1 has a slowest 5% of 0.16 with dilation, 0.05 in real time, and 0 beside a build. In the six runs alone,
the breaks tend to rise with the busiest node's CPU, which is presumably the holder's. That may be a cause or an effect, and was not examined.
A holder on a slow computer may therefore serve a crowd worse than these figures show.

## The shutdown

These are the first runs on version 3, all of 09b72b9. The earlier releases were not run again: [their runs](../realistic-benchmark.md#every-run) shared the machine with a second network.

| Seed | Rate before | During | In the next 30 s | Completed | Stalled; failed | Running | Recall: before, during, in the next 30 s, after, % | Memory | CPU | Breaks | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.72 / 0.416 | 3.18 / 0 | 10.02 / 1.666 | 83 of 118 | 0; 17 | 0.182, 0.232 | 100, 99.93, 95.93, 100 | 31.7; 44.9 | 2.3; 19 | 1,066 | `MatchingResults` |
| 2 | 4.07 / 0.182 | 3.53 / 0 | 8.65 / 0.417 | 85 of 133 | 0; 26 | 0.210, 0.280 | 100, 99.51, 94.29, 100 | 31.6; 42.9 | 2.2; 18 | 919 | none |
| 3 | 3.06 / 0.692 | 3.46 / 0 | 7.65 / 1.658 | 93 of 124 | 0; 9 | 0.231, 0.308 | 100, 96.13, 98.58, 100 | 32.2; 42.0 | 2.6; 22 | 150 | none |
| Pooled | 3.72 / 0.231 | 3.43 / 0 | 8.96 / 0.427 | 261 of 375 | 0; 52 | 0.208, 0.274 | 100, 98.20, 96.37, 100 | 31.8; 44.9 | 2.4 | 2,135 | |

Fetches also arrive at the nodes that are cut off, and the checker's `NoFailure` excused all 52 failures. Seed 1 has 59 violations of `MatchingResults`, of which only the first was kept.
There, `march 1992` found a name with `1992-03-21`, as documented. The checker accepts that since 64fc0c6, but did not see this history again. A new run of that seed on da4c025 had no violation among 365,243 results.

## The last fixes

da4c025 has 3ffcd85 and 3a11c38 too. It ran alone, with its own checker, on a third machine whose host was busy. *Wait* is the virtual CPUs' total wait for that host, in seconds.
No measured fetch stalled or failed, and no circuit broke.

| Preset, seed | Rate | From the warm-up | Completed | Recall, % | Search | Memory | CPU | Wait | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow lines, 1 | 0.66 / 0.282 | 0.73 / 0.115 | 7 of 32 | 99.95 | 2.67 | 29.0; 37.2 | 2.4; 74 | 2,155 | **`PunctualHarness`, `NoFailure`, `Recall`** |
| 2 | 2.13 / 0.322 | 0.99 / 0.248 | 11 of 31 | 100.00 | 2.45 | 28.3; 34.8 | 2.1; 50 | 638 | none |
| 3 | 1.65 / 0.312 | 1.12 / 0.270 | 9 of 32 | 100.00 | 2.49 | 28.4; 35.0 | 2.1; 46 | 396 | none |
| Pooled | 1.32 / 0.293 | 0.95 / 0.174 | 27 of 95 | 99.98 | 2.53 | 28.5; 37.2 | 2.2 | | |
| The evening, 1 | 5.76 / 0.597 | 3.47 / 0.091 | 58 of 134 | 100.00 | 2.35 | 28.6; 38.7 | 2.0; 51 | | none |
| 2 | 5.86 / 0.881 | 3.07 / 0.052 | 78 of 157 | 99.98 | 2.30 | 29.0; 41.7 | 2.1; 54 | | none |
| 3 | 5.58 / 0.663 | 3.44 / 0.339 | 70 of 170 | 100.00 | 2.21 | 28.7; 42.6 | 2.2; 57 | | none |
| Pooled | 5.81 / 0.751 | 3.27 / 0.092 | 206 of 461 | 99.99 | 2.29 | 28.8; 42.6 | 2.1 | 42 | |

On seed 1 of the slow lines, the host withheld over a third of the CPU time, and the harness issued 14,031 operations late. The checker counts 48 failures and a recall of 95.25%,
with the warm-up. The first failure, at 17 s, says `the node is not running`. The load is the likely cause, but the history was not kept.
On an idle machine, at 37% CPU, the same build and seed had a rate of 0.93 / 0.23, a recall of 100% and no violation.

The pooled rates are within 7% of those above. The evening's slowest 5% is 3 to 17% lower on each seed, which these runs cannot separate from the difference between the machines.

## One node

`searches-only` ran once on the second machine, with b7cc18c: 1.8% of a core, 26.9 and 34.8 MB, an upload of 0.82 and a recall of 100.00%. The others ran with ed61707, beside other work.

| Run | Load average | Figures |
| --- | --- | --- |
| `unshaped-relay`, three runs | 68; 113; 189 | The relay sent 8.86, 8.87 and 8.57 GB in 36.0, 33.4 and 36.3 s of CPU time: 1.97, 2.13 and 1.89 Gbit/s |
| `bench/downloads.py --size 2000`, with 2,000, 20,000 and 2,000 files | 66; 105; 91 | The fetch took 5.14, 62.75 and 4.85 s of CPU time, and ended at 33, 89 and 33 MB |

[The comparison with Tor](peer-comparison.md#the-runs-of-030) has its own record.
