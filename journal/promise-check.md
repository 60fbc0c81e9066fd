# The check of searches, routes and downloads in 0.3.0

## Problem

Most presets had run on real processes only with version 2 of the wire, and a history [cannot show](../docs/internals/promises.md#what-a-history-cannot-show)
several promises. A model that wrote none of the node's code listed the promises from the brief, the targets and the manual, and checked them.
[The other half](durability-check.md) has what a node stores.

| | Promise | Checked by |
| --- | --- | --- |
| 1 | A completed download has its hash. No partial or corrupt file ever has its name, and a repeated request saves no second copy. | presets, driver |
| 2 | A relay keeps nothing of a search but a fixed filter, for 60 s. | The driver sees names, hashes, content and the disk's size. **Neither sees the filter's expiry.** |
| 3 | A route lasts 10 minutes, across rotations and restarts. A break names its cause, and reaches no third node. | presets, driver |
| 4 | Both ends report a break within 15 s. | presets, driver |
| 5 | A download resumes from its verified bytes, never gives up, and completes when a holder is reachable. | presets, driver |
| 6 | Results match their query, also under overload. 99% of the reachable files are found, also beside one flooder. | presets, driver. **The flooder's 99% was not shown.** |
| 7 | A rotation breaks no circuit, and a busy relay's restart fails no download. | `busy-relay` |
| 8 | Fast circuits keep 90% of their rate beside a slow hop. | `slow-hop` |
| 9 | No node crashes, and memory is bounded. | presets, driver |

Anonymity, rates and mean memory were not checked.

## The presets

The `dist` build of ed617076 ran in real time on 32 cores, which builds and simulations shared. The first run took 85% of them with 400 nodes, so
the sizes of 600 to 2,000 were cut to 400 before those presets ran. *M* is `--duration-s 140 --measure-from-s 30`. The checker is that of ed617076.

| `vesna-testnet generate` | CPU, % | Completed files | Recall, % | Slowest report, s | Largest node, MB | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| `faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6 --seed 1` | 85 | 221 | 99.64 | 7.8 | 45.3 | none |
| Seed 2 | 86 | 211 | 99.58 | 9.3 | 45.4 | none |
| Seed 3 | 84 | 221 | 99.52 | 13.9 | 45.6 | none |
| Seed 4 | 97 | 223 | 99.63 | 6.4 | 46.4 | none |
| Seed 5 | 88 | 194 | 99.39 | 7.4 | 41.4 | none |
| `line-faults` | 100 | 23 | 100 | 12.2 | 25.5 | none |
| `route-age` | 86 | 3 | 100 | | 25.2 | none |
| `busy-relay` | 99 | 0 | 100 | | 43.0 | **`QuickRestart`** |
| `slow-hop` | 98 | 8 | 100 | | 29.3 | none |
| `entry-failure --nodes 400` *M* `--fetch-load 3` | 98 | 215 | 99.68 | | 45.8 | none |
| `rolling-restart --nodes 400 --mirrors placed --measure-from-s 20 --steady-rate-mbit 14 --sparse 4 --seed 3 --duration-s 120` | 100 | 72 | 100 | | 43.1 | none |
| `churn --nodes 400` *M* `--fetch-load 2 --mirrors placed --sparse 4` | 100 | 174 | 100 | | 50.1 | none |
| `overload --nodes 400` *M* `--fetch-load 2` | 100 | 156 | 99.89 during it | | 48.6 | none |
| `flooder --nodes 400` *M* `--fetch-load 2` | 100 | 153 | 97.17 during it | | 63.0 | **`PunctualHarness`, `NoFailure`, `BoundedNodes`** |
| The same with `--nodes 200`, afterwards | 100 | 57 | 76.61 during it | | 64.6 | **`Recall`, `BoundedNodes`** |
| `bottleneck --nodes 500 --duration-s 70` | 99 | | 100 | | 31.6 | none |
| `bench/outages.py power-loss` | 100 | 183 | 99.99 | | 46.5 | none |
| `bench/outages.py partition` | | 187 | 99.98 | | 45.7 | none |

On seed 5, six downloads from one holder got no byte for 44 to 69 s. Each reported `congested`, which `NoStall` accepts.

### Stalled downloads deferred the others

In `busy-relay`, 93.8% of the downloads advanced within 10 s of the restart, for a limit of 95%. The first guess was
[a relay without CPU time](bugs/starved-relay-sheds-circuits.md), but only six circuits were shed, and the simulator gave 93.7%. All 117 late downloads
were among their node's four newest, and none had a break. They were [deferred](sharing-a-line.md#one-users-downloads-in-overload), and went on with their pause of 15 s while the four older ones got no answer.

| Option | Advancing in the simulator, % | Outcome |
| --- | --- | --- |
| A shorter pause | | Not built: 28 deferred downloads already take most of a line of 256 kbit/s. |
| A download that is silent behind a short queue is not slow | 93.7 | The relay's queue is long. |
| A stalled download is not slow | 99.6 | One that was already deferred then stayed so, which the new test showed. |
| **A stalled download does not count among the four** | **99.9** | Chosen. [The repeat](#the-repeat-after-the-last-fixes) ran it on real processes. |

`downloads_that_get_no_answer_defer_no_other` fails on all four seeds without the change, and passes on 40 with it.
`downloads_behind_one_bottleneck_finish_one_after_another` fails on 1 of 40 seeds, as before. A source of several of a user's downloads can now end a deferral by withholding cells; it could already do so by breaking a circuit.

### The flooder

The machine's load was near 200, and the harness was up to 6.7 s late, so this run says little about recall. 17 searches of other nodes got no response
in 10 s; their cause was not traced. The flooder's own node used 63 MB, and the next largest 46.5. On an idle node, 1,000 open searches without a result
add 16 to 21 MB, which would explain it. That is not fixed, and only a node's own user can cause it.

A run of 200 nodes, which does not replace that verdict, was on time. No other node's search failed, and the flooder used 64.6 MB. Its recall was only 84% before the flooder began.
All but one of the 23,910 misses are files of one holder on 1.37 Mbit/s, which is [a known issue](bugs/slow-lines-lose-results.md).

The API's 1,024 connections let only 4,500 of the flooder's 43,637 searches start. So this preset floods at about 125 a second, not 1,200.

## The driver

It runs 28 `vesna` processes, each in a network namespace with a shaped uplink, and records every request, reply and event. Nine holders and nine
downloaders are the leaves of ten relays, up to 7 hops apart. Each file is fetched once, a third of them with `vesna get`, so every report of a break names its path in the tree.
Each file in a download directory is hashed within about 50 ms of appearing. There are 40 searches a second, for 420 s.

The faults are a kill, a stop, a pause, a rotation, a cut of a node, of a link or of one direction, an old disk, an empty disk with a backup, and inverted bytes in partial downloads.
They overlap, and last up to 25 s. A *storm* has a shorter one every 0.7 s, small files, shared copies that rot, and download directories on another file system.

| Run | Faults | Files | Certain reports; the slowest, s | Longest stall on a working path, s | Recall on a working path | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| Tree, seed 1 | 39 | 214 | 46; 8.2 | 10.1 | 6,262 of 6,262 | none |
| Tree, seed 2 | 40 | 206 | 118; 8.5 | 17.5 | 5,338 of 5,338 | none |
| Tree, seed 3, at c8959d03 | 38 | 243 | 45; 8.4 | 18.6 | 7,025 of 7,025 | none |
| Tree, with bursts of 400 searches a second | 39 | 206 | 55; 8.6 | 13.2 | 26,534 of 26,573 | none |
| Mesh | 40 | 353 | | 13.1 | 10,783 of 10,784 | none |
| Storm, seed 1 | 511 | 1,309 | | 11.3 | 719 of 719 | none |
| Storm, seed 2 | 474 | 1,247 | | 16.2 | 754 of 754 | The driver was once 1.1 s late. |
| Old routes | 19, and 532 rotations | 9 | | 3.0 | 8,039 of 8,039 | none |

In the last run, nine downloads started 595 s after their searches, and each got its first chunk without a locator. Afterwards, the memory and the disk of the ten relays
had no trace of one such file's name, hash or last 40 bytes. The same scan found them at its ends. No node used over 45 MB, but for 80 MB while it checked a passphrase.

Nine errors that were planted in a record were each reported. No bug was planted in the node.

### The driver's own errors

- Tree 1 first had 59 unexplained breaks. The rule ignored that a download also uses the routes of its node's earlier searches, from before a disk was lost.
- The old routes first had eight relays whose disks grew. A restart creates `reserve.vesna`, of a fixed 256 KiB. The scan of memory also made the driver late, after the last timed request.
- A trial with a debug build ended with a stray SIGHUP, and the first storm on seed 2 with a race in the driver. Neither had a wrong file. The storm was repeated.
- A run of the tree on seed 3, at c8959d03, is void: a stray signal from other work ended processes on the machine. It violated only the driver's punctuality, and was repeated.

## The repeat after the last fixes

A model that wrote neither the node nor these checkers ran each of these once on the `dist` build of da4c025f, with the options and seeds above. It had made
[two small fixes](changed-tests/durability-check.md#the-fixes) of that build. Only the page and the name that `catalog add` gives a missing file (698b4fd0) changed afterwards.
The presets ran one after another, beside the drivers and CI.

| Preset | CPU, % | Completed files | Recall, % | Slowest report, s | Largest node, MB | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| `faults`, seed 1 | 72 | 221 | 99.68 | 8.2 | 45.5 | none |
| Seed 2 | 73 | 207 | 99.63 | 8.9 | 44.3 | none |
| Seed 3 | 86 | 220 | 99.44 | 13.7 | 45.6 | none |
| Seed 4 | 100 | 222 | 99.63 | 12.3 | 49.4 | none |
| Seed 5 | 99 | 196 | 99.32 | 7.8 | 43.2 | none |
| `line-faults` | 96 | 23 | 100 | 11.7 | 26.7 | none |
| `busy-relay` | 81 | 0 | 100 | | 42.1 | none; 99.95% of 1,869 downloads advanced within 10 s |

| The driver, seed 1 | Faults | Files | Certain reports; the slowest, s | Longest stall, s | Recall on a working path | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| Tree | 39 | 220 | 48; 8.5 | 18.1 | 6,299 of 6,299 | **`CompleteRecord`** |
| Tree, with bursts | 39 | 207 | 50; 8.6 | 12.8 | 19,795 of 19,795 | **`CompleteRecord`, `BoundedMemory`** |
| Mesh | 40 | 355 | | 12.1 | 10,778 of 10,778 | **`CompleteRecord`** |
| Storm | 508 | 1,319 | | 14.4 | 671 of 671 | **`CompleteRecord`** |
| Old routes | 19, and 532 rotations | 9 | | 2.1 | 8,057 of 8,057 | **`CompleteRecord`** |

**`CompleteRecord`:** the driver was late nine times, by 1.03 to 2.16 s for a limit of 1 s. Each was within 10 s of the start of a preset's 400 nodes, which had a higher
priority. Running both at once was the mistake. Those runs say less about time limits, and were not repeated.

**`BoundedMemory`:** all nine searching nodes peaked at 50.3 to 54.6 MB, where the first run stayed under 45. Relays and holders stayed under 31 MB. The starved driver fell behind its schedule,
and then caught up with up to 807 searches a second instead of 400. So each of those nodes had 885 to 956 searches open at once. The six peaks that were read before that were 41 MB at most.
That fits [the known issue](bugs/open-searches-exceed-memory-bound.md) of a thousand open searches, which add 16 to 21 MB. A fifth of a burst's searches are for a common word, so a part may come from
[the fix of page queries](bugs/page-queries-make-a-word-common.md). It is not fixed.

To separate the two, that mode ran once more on an almost idle machine, on da4c025f and on c8959d03, which lacks that fix, side by side. The driver was punctual in both. **Each still broke `BoundedMemory`,**
on one and the same node: 51.2 MB with the fix, and 50.8 without it. So the fix is not the cause, and the late driver explains only part of the excess. Why ed617076 stayed under 45 MB is not known.
No other rule was violated.

| `tests/faults/run SEED 300`, with [the stricter rules](changed-tests/durability-check.md#the-check) | Events | Kills | Power losses | Rollbacks | Violated |
| --- | --- | --- | --- | --- | --- |
| Seed 21 | 33,817 | 154 | 726 | 18 | none |
| Seed 22 | 32,662 | 123 | 599 | 8 | none |

`DepositStays` had no case in either.

## Review of eedf619

**It cannot delay the report of a break.** The deadline of 13 s is tested before the branch that it changed, and reads nothing that the branch writes.

**It removed a defence.** A locator that a relay can cause waits for the virtual hops, so that the relay cannot time the true round trip. After that commit, a relay
that marked a queue of 0.5 s and then withheld cells got its locator without the wait: after 2.25 s in a test, against 3.25 s. By the code, a circuit that only slowed down had never had that wait.

| Option | Outcome |
| --- | --- |
| Wait after every stall, as before | It leaves the slowed circuit open to timing, and seed 0 of the bottleneck's test fails again, at 171.8 s for a limit of 170. |
| **Wait whenever a locator for more speed becomes due** | Chosen: one rule for every cause. |

**Its cost in rate is not measured.** It delays a slow download's further routes by its virtual hops' time, and three attempts at a comparison did not finish on the full machine.
The anonymity benchmark has no guesser for this probe, so how often the probe would name a user is unknown.

The review of the checker's rule for months is in [changed tests](changed-tests/checker-months.md).

## The repeat on a quiet machine

Real processes ran on 32 cores that did nothing else, with an unchanged checker. These are all of the runs, and each ran once.

### Faults, before and after the fixes

`faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6` ran on the `dist` builds of f79cac0d and 2e7efd24 in turn. **No rule was violated.**
CPU is the machine's share over the whole command, with its set-up. Recall is the checker's.

| Seed | Commit | CPU, % | Recall, % | Fetch rate, Mbit/s: 5th percentile; median | Downloaders' breaks; as `timeout` | Slowest report, s | Largest node, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | f79cac0d | 39 | 99.61 | 0.18; 9.04 | 181; 2 | 6.5 | 46.8 |
| 1 | 2e7efd24 | 38 | 99.66 | 0.23; 9.03 | 171; 0 | 7.9 | 45.8 |
| 2 | f79cac0d | 45 | 99.53 | 0.06; 6.69 | 608; 1 | 8.2 | 45.2 |
| 2 | 2e7efd24 | 44 | 99.44 | 0.06; 7.25 | 613; 0 | 8.1 | 44.6 |
| 3 | f79cac0d | 38 | 99.52 | 0.91; 8.31 | 225; 15 | 13.8 | 46.9 |
| 3 | 2e7efd24 | 40 | 99.40 | 1.11; 8.11 | 234; 16 | 13.8 | 47.7 |

Recall is about 0.1 points lower on two of the three seeds, and the mean node needs 0.6 MB more on each. The rates show no clear change.

### The cost of confirming searches

`peak --nodes 200 --duration-s 60 --measure-from-s 15 --seed 4` ran on `release` builds, at about 20% CPU, and violated no rule. It is one pair of runs, whose commits differ in more than the confirmation.

| Commit | Recall, % | Latency, s: median; 95th percentile | `sent_search_bytes`, MB | Largest node, MB |
| --- | --- | --- | --- | --- |
| f79cac0d | 99.95 | 1.12; 1.80 | 1,170 | 44.2 |
| d2a53b00 | 99.96 | 1.11; 1.81 | 1,179 | 44.6 |

Search traffic rose by 0.7%. But `own_query_count` was 24,135 in both, so these runs do not show that any second query was sent, nor what one costs.

### The flooder at its full rate

`flooder --nodes 200 --duration-s 105 --measure-from-s 15 --fetch-load 2 --sparse 4 --seed 1` ran on the `release` build of d2a53b00. The nodes sent over 77,700 of about 78,000 planned queries,
no search failed, no circuit broke, and the harness was at most 0.04 s late.

| Copies | CPU, % | Recall, %: up to the peak; under overload; from 30 s after it | Broad searches' results, % | Fetch rate, Mbit/s: 5th percentile; median | Largest node, MB | Violated |
| --- | --- | --- | --- | --- | --- | --- |
| none | 23 | 93.91; 74.73; 78.94 | 100 | 0.03; 6.08 | 62.1 | **`Recall`; `BoundedNodes` on 7 nodes** |
| `--mirrors placed` | 42 | 100; 100; 100 | 98.29 | 6.07; 16.93 | 77.2 | **`BoundedNodes` on 21 nodes** |

- Without copies, recall was already 66 to 74% between 10 and 40 s, before the flood. That resembles the earlier run's slow holder, but the cause was not examined.
- The checker's bound is that of `dist`, and `release` may take 5 MB more. Six and ten nodes used over 55 MB. The six largest were the same in both runs, presumably the flooder's.
- The checker took the flood for an overload, so its 95% beside one flooder had no case.

### Timeouts without a fault

`peak --nodes 400 --load 4 --broad-share 0.3 --fetch-load 0.75 --steady-rate-mbit 6 --duration-s 90 --measure-from-s 20` ran on the same build. **It does not fit 32 cores,** which were 99% busy,
so it does not settle why circuits [break as `timeout`](bugs/timeout-without-a-fault.md).

| Seed | Harness late, s | Failed searches | Recall, % | Breaks at both ends | `link_down_count` | Largest node, MB | Violated, beside `PunctualHarness` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 19.7 | 43,898 | 18.80 | none | 2 | 59.9 | **`NoStall` 49 times, `BoundedNodes` 51, `NoFailure` once** |
| 2 | 22.7 | 42,480 | 19.74 | 3 `timeout`, 2 `link_down`, 8 `congested` | 21 | 60.0 | **`NoStall` 88 times, `BoundedNodes` 87, `ValidRoutes` 5** |

The `NoFailure` is the harness's: it had no file descriptor left to read a delivered file. Each run dropped over 5 million cells, and the median fetch got nothing. On seed 2, the kernel dropped 881 datagrams,
and links went down without a fault. That suggests nodes without CPU time, but does not prove it. A run with `--dilation 2` would separate the machine from the protocol.
