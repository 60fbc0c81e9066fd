# The largest node's memory at peak

## Problem

In `bench-news`, the holder of the news used 52 to 54 MB against a bound of 50, and seed 4 of `faults` had broken the bound too.

## Where it went

By `/proc/PID/smaps` and heaptrack, with 110 and 300 nodes on an overloaded machine, which fills more queues than an idle one.
The mean node had 18.8 MB of shared, clean file pages (14.1 of them code), and 9 MB of anonymous memory. Each row is a peak of one run.

| Part | MB | Cause | Change |
| --- | --- | --- | --- |
| The outboxes of control messages, on the holder's entry | 11.3 | Without stream credit, each flush copied the rest, and QUIC kept the old copy. The window admitted 2 MB for each link. | QUIC gets a copy of what it takes, and an outbox holds 256 KiB. 1.2 MB in the next run. |
| The holder's 4,096 circuits, mostly closed | 6.9 | Two expanded AES keys each, inside half-empty tree nodes until they were boxed | Keys are expanded at each use. At most 3 MiB, asserted at compile time. |
| Chunks that were read for them | 6.3 | Each miss added one beyond a buffer that was full of untaken chunks. | A miss evicts the oldest, and the buffer has 192 instead of 256. 2.8 MB in the next run. |
| The duplicate filter | 1.5 at 400 searches a second | Hashing touched every page of the first halves. | Levels that fill in order: 0.5 MB, with fingerprints of 32 bits instead of 22 |
| Open searches | about 2 kB for each result | [Copies of each name](bugs/open-searches-exceed-memory-bound.md) | Shared descriptions |

## Result

`dist` builds of 0e748369 and of these changes, in turn, on an idle machine with 32 cores. The second also has the other changes up to
d9312fb3, and the changes were not measured apart. Every history was given to the checker. Each cell has the old build, then the new one.

| `bench-news`, seed | Largest, MB | Second, MB | Mean, MB | Mean CPU, % | Rate, median / slowest 5% | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 54.0; 44.8 | 42.6; 44.4 | 30.7; 31.0 | 3.54; 3.17 | 0.20 / 0.12; 0.21 / 0.11 | `BoundedNodes`; none |
| 2 | 52.0; 43.2 | 41.0; 41.3 | 30.5; 30.8 | 3.37; 3.35 | 0.30 / 0.13; 0.31 / 0.17 | `BoundedNodes`; none |
| 3 | 52.6; 47.2 | 42.0; 42.2 | 30.6; 31.0 | 3.10; 3.13 | 0.30 / 0.15; 0.31 / 0.20 | `BoundedNodes`; none |

The 95th percentile of the rate fell on every seed, from 14.4–20.5 to 9.7–16.0 Mbit/s. That was not attributed. Debug builds with and without the changes to
the outboxes and the chunks then ran side by side, with slowed clocks on an overloaded machine. Rates are from the hit, in Mbit/s.

| Case | With them | Without |
| --- | --- | --- |
| `idle-hops`, 20 MB, three runs | 15.3, 15.7, 15.1 | 15.5, 15.3, 15.8 |
| `idle-hops`, 200 MB | 17.9, 18.0, 17.9 | 18.0, 17.7, 17.9 |
| 25 MB over three hops of 100 Mbit/s, while the holder serves 16 slow downloads, five runs | 28.5, 29.1, 32.3, 28.3, 27.5 | 34.3, 28.9, 19.0, 42.6, 30.3 |
| Then 100 MB | 56.8, 52.6, 55.3, 53.2, 54.0 | 54.1, 56.8, 50.9, 58.3, 57.8 |

Those runs show no slower download. **But `bench-news` was worse with the changes in all three pairs,** although each harness was late. The cause
is not known, and the two changes were not run apart.

| Seed, and the harness's largest delay | 95th percentile of the rate | Recall, % |
| --- | --- | --- |
| 1, 16 s | | 16.5 against 20.5 |
| 1, 2.6 s | 14.6 against 15.3 | 91.3 against 96.7 |
| 2, 0.3 s | 11.5 against 14.2 | 99.26 against 99.94 |

The new build alone had no violation in seed 4 of `faults`, with 45.9 MB and a mean of 29.9, nor in seed 1 of `bench-slow-lines`, with 34.5 and 26.2.

**The aims of 40 MB for the largest node and 25 for the mean are missed.** Only the holder gained. New features add resident code, which
probably cancels the filter's gain. The rest of a busy relay is its bounded queues, whose sizes set the rates of circuits.

## What failed

| Attempt | Result |
| --- | --- |
| Linking the functions that run next to each other, by a recorded list of names | Of 17.5 MB of code, a node runs 4.8. But Linux maps 64 KiB at each fault, and a symbol's hash changes with any dependency, so a name selects every instance of a generic function. Calculated from the symbol table: 6,300 names select 10.4 MB, and the 398 functions that they miss map 4.9 more. No gain. Sorting by name gains nothing either. |
| `opt-level = "s"` for the store and the deposits | 25.8 to 25.1 MB for the mean of 24 relays, in one run. Indexing would be slower. |
| Also `"s"` for the protocol and `"z"` elsewhere | 24.5 MB, for 12% more CPU time |
| One arena and a fixed `mmap` threshold, by glibc's environment variables | 0.4 MB for a relay. After withdrawing 40,000 files, 52 MB of anonymous memory instead of 83, and after pausing and resuming 20,000 downloads 32 instead of 45. Setting them in the program needs `unsafe` code. |

## CPU time

- The profile of a node at peak is flat, as in [the earlier one](footprint.md).
- With 20,000 downloads, looking each up in the library every second took 16% of the samples. That is now up to ten times rarer.
  One run each on a loaded machine took 79.1 s against 5.7 for 2,000, and before 87.4 against 7.1. **So the target of 12 times is not shown.**
- Deriving terms, on one thread, took half of the samples of accepting 100,000 files. It now has four threads. The gain was not timed.
