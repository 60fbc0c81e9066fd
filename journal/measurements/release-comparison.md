# 0.3.0 against the two earlier releases

## Method

    bench/compare.py run out 17839cf 4fc8f42 09b72b9 --seeds 1 2 3
    vesna-checker scenario.jsonl history.jsonl

The script's steps were run separately, on otherwise idle virtual machines with 32 cores (AMD EPYC): one network at a time, in real time, and the versions
in turn on each file. 17839cf is the first release, built with `release`. 4fc8f42 is 0.2.1. It and the later commits were built with `dist`. The earlier versions
ran in the harness of 09b72b9. Every run is listed, and none was repeated. [Performance](../../docs/internals/performance.md#the-benchmark) has the summary.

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
| Pooled | 4fc8f42 | 0 / 0 | 5.87 / 0.170 | 68 of 447 | 152; 68 | 41.93 | 1.95 | 10.36 | 29.4; 48.1 | 3.2 | 16 | 23,709 | |
| | 0e74836 | 0.26 / 0.093 | 6.09 / 0.214 | 63 | 0; 0 | 100.00 | 2.22 | 9.29 | 31.6; 53.8 | 3.1 | 31 | 17,343 | |
| | 09b72b9 | 0.24 / 0.089 | 6.35 / 0.228 | 65 | 0; 0 | 100.00 | 1.70 | 9.63 | 32.5; 48.6 | 3.1 | 35 | 22,863 | |

Every break of 4fc8f42 was `source_busy`, and every later one `congested`. The running count rises from 0.33 to about 0.57.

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
the breaks rise with the busiest node's CPU, which is presumably the holder's. That may be a cause or an effect, and was not examined.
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
There, `march 1992` found a name with `1992-03-21`, as documented. The checker accepts that since 64fc0c6, but did not see this history again.
