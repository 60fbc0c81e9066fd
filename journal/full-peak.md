# The full peak on real processes

## The question

One machine with 32 cores holds about 300 nodes of the peak with copies. Their routes have 4 to 5 hops, and the 40,000-node network's about 9, so
small runs say nothing about the relays in the middle. The simulator has no CPU, kernel or disk, and has disagreed with real processes before.

**With 40,000 real nodes, 400 searches a second and 8,000 running downloads, where does the time of a fetch go, and what limits the slowest ones?**

Two rehearsals of 2,040 nodes came first. They showed that 2,048 cores cannot run it in real time, and sized a run with [slowed clocks](time-dilation.md).

## Where the time goes

One run of 3a903bc, by the method and with the limits of [Scale](../docs/internals/scale.md#method), but for 100 s at a dilation of 6, with `--fetch-load 1` and no fault.
Its rate was 11.2 / 5.18, at a mean of 35% CPU. [A later run](relay-outage.md) has 8,400 downloads and an outage. 8,763 fetches were measured, with 7,500 running. Columns are means over the
fetches at the 45th to 55th percentile of the rate, and over the slowest.

| | Typical | Slowest 5% | Slowest 1% |
| --- | --- | --- | --- |
| **Rate, Mbit/s** | **11.2** | **4.16** | **2.73** |
| Limit A: the fetch alone, on the lines of its ends and their entries | 45.9 | 10.6 | 8.1 |
| Limit B: all uplinks full, and shared equally | 26 | | |
| Limit A ÷ rate | 4.1 | 2.5 | 3.0 |
| The user's other downloads at the same time, Mbit/s | 1.8 | 3.1 | 4.4 |
| Limit A ÷ all of the user's downloads | 3.5 | 1.4 | 1.1 |
| Size, MB | 44 | 31 | 40 |
| Search, s | 2.10 | 2.19 | 2.20 |
| First byte, s | 2.10 | 2.20 | 2.30 |
| Ramp-up, s | 1.30 | 1.86 | 2.50 |
| Transfer, to the end of the file or of the run, s | 14.1 | 21.2 | 25.4 |
| **Why:** the start took over half of the time, % | 10 | 3 | 0 |
| The user's downlink was full | 16 | **64** | **74** |
| The entry's uplink was full | 29 | 20 | 17 |
| The holders' uplinks, or those of the entry's friends | 3 | 0 | 0 |
| No line near an end: relays in the middle, or the protocol | **42** | 13 | 9 |
| A fault or a broken circuit | 0 | 0 | 0 |
| CPU use of the user's machine, % | 34 | 35 | 36 |
| The user is on ADSL, % | 5 | 55 | 56 |
| The user has another download running, % | 22 | **61** | **91** |

| Phase of all fetches, s | Half are done | 90% | 99% | The last | Limit |
| --- | --- | --- | --- | --- | --- |
| Search | 1.94 | 2.64 | 3.09 | 3.82 | 0.2 |
| First byte | 2.02 | 2.32 | 3.04 | 3.24 | 0.2 |
| Ramp-up | 1.01 | 3.03 | 5.06 | 21.2 | 0 |

| What the 40,000 nodes did | Share of their time |
| --- | --- |
| Computing | 3.5% of a core; 21% on the busiest node |
| Sending: the uplink was in use | 40%. Fiber lines after the warm-up: 13, 54 and 87% at the 10th, 50th and 90th percentile. |
| On disk | None: the files were in RAM, so this run says nothing about disks. |
| Waiting for a core | On a machine of 313 nodes, some thread waited for 7% of the time. |
| Waiting for packets | The rest |

**How the limits are counted.** A is `0.4 s + size / (0.9 × the slowest of: downlink, entry's uplink, the sum over holders of the slower of
their own and their entry's uplink)`. The 0.4 s are two round trips across the network. B divides the 1,461 Gbit/s of all uplinks, less about 36 for
searches, by 7,500 fetches and by an estimated 7.3 bytes sent for each byte delivered on shortest routes. No routing reaches B, because fast lines are
not all on short routes: the best that a flow model found has a median of 12.8 and a slowest 5% of 4.9. A line is *full* at a mean load of 80% during the
transfer, from samples of 5 s.

**The first byte is overstated by about 1.1 s,** and the ramp-up understated, because a node reports only flushed bytes, once a second. The rate of a
completed fetch does not depend on that.

## What it shows

- **The machines mostly waited, and there is no long tail.** No fetch failed or stalled, three circuits broke, and the slowest fetches ran on machines as idle as
  the others'. The last search took twice the median.
- **The slowest fetches are within 1.5 times of their limit,** once the user's other downloads are counted. What remains for them is the order of those downloads, which
  [gains 11% and shows a source another download's size](measurements/limits-of-a-fetch.md#what-each-change-gains).
- **The very slowest,** at 0.75 to 1.4 Mbit/s, include mobile lines with about 11 Mbit/s up and 14 down. Such a node relays as much as its uplink takes, and that
  probably fills its downlink. 19% of the slowest 5% upload over a quarter of their downlink's rate. A fixed reserve of the downlink for the
  node's own use would leak nothing, and is not built.
- **The typical fetch is 2.3 times from limit B.** The network sent 738 Gbit/s, half of its capacity, and about 9 bytes for each one delivered. A fifth of the fiber
  lines were full while a tenth were nearly idle. After its start, the median fetch runs at 15.6 Mbit/s, so the start costs 28%, and more for small files: those under
  10 MB have a median of 7.8, and those of 20 to 40 MB 13.1.

## What stands in the way

- **The typical fetch** shares a full line in mid-route, or its entry's uplink. Its rate is 88% of the best median that a flow model found, so routing has little left.
  Its start is mostly holds and virtual hops, and [shorter virtual hops named more holders](measurements/search-limits.md).
- **The slowest fetches** fill their own line.
- The changes since this run gain [2 to 8% each in the simulator](measurements/limits-of-a-fetch.md), and [nothing in the evening on real processes](measurements/speed-changes-on-real-processes.md).
  That did not justify another run of this size.

## The checker

It found no wrong content among 17,782 delivered files, no wrong result among 1.9 million, and a recall of 100% of 32,310. **`BoundedNodes` was violated:** 10 of the
40,000 nodes used more than their bound of about 51.7 MB, and the largest 56.0. The five that it names are all busy fiber relays that ran a broad search, as only 2% of the nodes did.

2,462 nodes were not ready at time 0, most probably because they were still indexing. The warm-up lasted 40 s, and recall was 100% from its first 10 s.
