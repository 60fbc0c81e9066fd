# A benchmark that shows the regression on slow lines

## Problem

The published comparison had 4fc8f42 ahead on slow lines, at 1.52 against 1.27 Mbit/s. On an independently written workload, it had a
median of 0.14 to 0.51, against 0.69 to 1.13 for the first release, 17839cf. The generator hid this in two ways. All broad searches
used one word, which holders mark as common and do not page. And `slow-lines` had 22 fetches in 150 s, so no line was shared.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Change the presets, or add some | Add five. The 20 existing ones are byte-identical to those of 4fc8f42, each with four sets of options. | Changing them would also change the fault scenarios. |
| The load that keeps 0.2 running | Little's law, with durations from the lines and a constant rate: 80% of the target median. The two incidents have no target median, and assume 8 Mbit/s. | Starting a fetch when one ends, or calibrating by a run: the file would then depend on the version, and a slower one would get less load. |
| Sizes | Drawn for all files before the rate of arrivals. | Drawn at the first fetch, as in the peak: a popular file of 2 GB would then change one seed's load. |
| The end of a run | Arrivals continue, and the last 20 s are not measured. | No arrivals in the last 20 s: a fetch with copies lasts about 35 s, so the load would fall while rates are measured. |
| Few fetches on slow lines | 0.2 running are only about 32 measured arrivals a run, so the report also has the rate of the 120 from the warm-up. | Counting those in the main figure: slow fetches are overrepresented among them. |
| Old nodes | The harness declares the JSON fields that it reads. A script removes the three fields that 17839cf lacks, and stubs its mirrors. | Patches to the harness for each commit, which break at its next change; code for old programs in the node. |

The mix of broad queries was fixed before the first run, and not adjusted.

## Every run

Real processes on 32 virtual cores (AMD EPYC), the versions in turn, 17839cf first. The scenario files of both had equal hashes. Rates
are median / slowest 5% in Mbit/s. *Running* is per node, in the first and the last third. CPU is the machine's.
[Performance](../docs/internals/performance.md) has the pooled figures.

| Preset, seed | Version | Rate | From the warm-up | Completed | Stalled; failed | Running | Recall, % | CPU, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slow lines, 1 | 17839cf | 0.82 / 0.189 | 0.92 / 0.104 | 9 of 32 | 0; 0 | 0.164, 0.158 | 86.88 | 33 |
| | 4fc8f42 | 0.29 / 0.026 | 0.56 / 0.066 | 3 of 32 | 0; 0 | 0.174, 0.195 | 99.83 | 43 |
| slow lines, 2 | 17839cf | 1.44 / 0.281 | 0.93 / 0.201 | 9 of 31 | 0; 0 | 0.229, 0.209 | 92.48 | 37 |
| | 4fc8f42 | 0.79 / 0.191 | 0.52 / 0.062 | 2 of 31 | 0; 0 | 0.233, 0.244 | 99.93 | 45 |
| slow lines, 3 | 17839cf | 1.26 / 0.275 | 0.73 / 0.213 | 6 of 32 | 0; 0 | 0.205, 0.194 | 92.41 | 36 |
| | 4fc8f42 | 0.61 / 0.131 | 0.49 / 0.045 | 3 of 32 | 0; 0 | 0.206, 0.215 | 99.89 | 41 |
| slow lines, 4 | 17839cf | 1.20 / 0.062 | 0.92 / 0.209 | 5 of 39 | 0; 1 | 0.238, 0.223 | 91.14 | 34 |
| | 4fc8f42 | 0.76 / 0 | 0.67 / 0.142 | 4 of 39 | 2; 0 | 0.242, 0.255 | 99.64 | 41 |
| slow lines, 5 | 17839cf | 1.01 / 0.166 | 0.85 / 0.163 | 8 of 28 | 0; 0 | 0.179, 0.171 | 89.94 | 32 |
| | 4fc8f42 | 0.39 / 0 | 0.62 / 0.028 | 6 of 28 | 1; 0 | 0.183, 0.185 | 98.16 | 40 |
| evening, 1 | 17839cf | 3.54 / 0.862 | 2.95 / 0.076 | 46 of 134 | 0; 0 | 0.189, 0.207 | 99.34 | 46 |
| | 4fc8f42 | 5.08 / 0.284 | 2.87 / 0.030 | 55 of 134 | 1; 0 | 0.186, 0.203 | 99.44 | 55 |
| evening, 2 | 17839cf | 3.97 / 0.904 | 3.21 / 0.123 | 62 of 157 | 0; 1 | 0.196, 0.206 | 98.68 | 43 |
| | 4fc8f42 | 5.03 / 0.396 | 2.62 / 0.018 | 71 of 157 | 1; 0 | 0.200, 0.216 | 97.89 | 55 |
| evening, 3 | 17839cf | 3.95 / 0.773 | 3.28 / 0.279 | 67 of 170 | 0; 0 | 0.203, 0.213 | 99.66 | 40 |
| | 4fc8f42 | 4.52 / 0.399 | 2.74 / 0.245 | 60 of 170 | 0; 0 | 0.197, 0.214 | 99.99 | 59 |
| copies, 1 | 17839cf | 12.25 / 5.161 | 20.02 / 4.482 | 100 of 106 | 0; 0 | 0.146, 0.086 | 99.56 | 50 |
| | 4fc8f42 | 14.62 / 5.347 | 11.50 / 4.311 | 100 of 106 | 0; 0 | 0.165, 0.112 | 100 | 85 |
| copies, 2 | 17839cf | 14.43 / 2.169 | 10.60 / 1.941 | 105 of 116 | 0; 0 | 0.160, 0.165 | 99.70 | 48 |
| | 4fc8f42 | 13.77 / 3.424 | 10.06 / 1.738 | 103 of 116 | 0; 0 | 0.165, 0.179 | 99.99 | 88 |
| copies, 3 | 17839cf | 14.21 / 3.988 | 13.80 / 4.233 | 103 of 114 | 0; 0 | 0.125, 0.140 | 99.69 | 49 |
| | 4fc8f42 | 13.78 / 4.383 | 9.53 / 5.483 | 100 of 114 | 0; 0 | 0.140, 0.155 | 100 | 88 |
| news, 1 | 17839cf | 0 / 0 | 7.69 / 0.549 | 25 of 155 | 57; 55 | 0.359, 0.486 | 19.16 for the news | 33 |
| | 4fc8f42 | 0.05 / 0 | 7.91 / 0.557 | 31 of 155 | 35; 25 | 0.348, 0.508 | 41.75 | 35 |
| news, 2 | 17839cf | 0 / 0 | 2.71 / 0.139 | 21 of 150 | 43; 61 | 0.353, 0.475 | 19.02 | 30 |
| | 4fc8f42 | 0 / 0 | 2.83 / 0.159 | 19 of 150 | 65; 29 | 0.346, 0.538 | 41.94 | 29 |
| news, 3 | 17839cf | 0 / 0 | 4.55 / 0.178 | 19 of 142 | 35; 72 | 0.340, 0.442 | 19.35 | 31 |
| | 4fc8f42 | 0.02 / 0 | 5.75 / 0.165 | 20 of 142 | 36; 30 | 0.326, 0.524 | 42.23 | 33 |
| shutdown, 1 | 17839cf | 3.12 / 0 | 4.44 / 0.342 | 79 of 118 | 0; 19 | 0.188, 0.258 | 100, 96.18, 92.86, 100 by phase | 44 |
| | 4fc8f42 | 3.14 / 0 | 4.19 / 0.263 | 79 of 118 | 0; 18 | 0.189, 0.268 | 100, 99.18, 95.98, 100 | 70 |
| shutdown, 2 | 17839cf | 3.09 / 0 | 2.79 / 0.124 | 79 of 133 | 0; 29 | 0.222, 0.295 | 90.53, 95.54, 85.23, 90.47 | 42 |
| | 4fc8f42 | 2.72 / 0 | 2.82 / 0.129 | 75 of 133 | 0; 26 | 0.215, 0.340 | 100, 97.52, 94.44, 100 | 74 |
| shutdown, 3 | 17839cf | 3.35 / 0 | 3.12 / 0.070 | 92 of 124 | 0; 13 | 0.243, 0.320 | 98.17, 90.33, 93.07, 97.44 | 43 |
| | 4fc8f42 | 3.18 / 0 | 2.43 / 0.065 | 88 of 124 | 0; 9 | 0.263, 0.374 | 100, 93.39, 98.50, 99.99 | 73 |

No run delivered wrong content or had a crash. The histories were not given to the checker. Rehearsals on 20 nodes only tested the script.

## Wrong guesses, and what is open

- **Copies and the shutdown were run side by side,** in the belief that both would stay near 70% of the CPU. With 4fc8f42, which needs
  7.7% of a core for each node with copies, the machine reached 85 to 88%. Those six runs may understate it, and should be repeated alone.
- **The assumed 9.6 Mbit/s is too low for 250 nodes with copies.** Both versions get 14, so only 0.15 run for each node. The constant
  stays, because it follows from the target. `--fetch-load 1.4` would give about 0.2, and was not run.
- **The assumed 8 Mbit/s is too high for the shutdown's network,** whose fetches get a median of about 3 before the cut.
- **A level count does not prove a steady state on slow lines.** A fetch lasts several minutes, so half the rate adds only 5% to the
  count within a run. The median of the running downloads of 4fc8f42 still falls in four of five seeds, from 0.8 to 0.3 in the first.
- The first test of the broad queries expected a query in every power of 2 of matches. None has between a programme in Latin script
  (3%) and one in Cyrillic (9%). The test now asks for every power of 4.
- The evening of 40,000 with copies has 49 fetches a second at the assumed 4 Mbit/s, and not the intended 37. It has 38 at 3 Mbit/s.
- Recall for the news is 42% on all three seeds of 4fc8f42, and 19% on all of 17839cf. That suggests a fixed limit at the holder, not
  its line. The cause was not examined.
- The scenarios of 40,000 and 100,000 nodes were generated, in 13 and 47 s, and not simulated.
