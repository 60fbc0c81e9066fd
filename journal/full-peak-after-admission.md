# The full peak after the changes to waiting, admission and searches

## The question

The [backlog](backlog.md) and [admission](full-line.md) were designed on lines with one bottleneck, and measured on at most 1,600 nodes. At the full peak, a route has about 9 relays, a fifth of
the fast lines are full, and the network is at its capacity. A gate that closes wrongly, or a longer backoff after an outage, would show only there. One machine holds about 300 such nodes.

**With 40,000 real nodes and 8,000 running downloads, do the five promises hold through the loss of the busiest relays, and are fetches as fast as [before](relay-outage.md)?**

The earlier run needed 128 machines of 8 cores at a dilation of 5, with 88% CPU on the busiest, so no smaller cluster answers it. The list of the busiest relays comes from an earlier run on the same
network. So a short run without a fault comes first, which also shows a regression while there is time to fix it. A rehearsal on 4 machines checks the commands.

## The runs

| Run | Commit | Result |
| --- | --- | --- |
| 1,250 nodes for 30 s | f79cac0d | The checker found no violation. |
| 40,000 for 70 s, without a fault | f79cac0d | 10.78 / 4.99 Mbit/s for 2,387 fetches, with 8,300 running and one break. No violation, and at most 48.6 MB. Its busiest 1,200 relays carried 12.9% of the bytes. |
| 40,000 for 170 s, with the outage | ae75f5c8 | **Invalid, and not evaluated.** Two of the 128 shards refused to start: their worst case needed 30 and 35 GB, and the directory had 30. We had planned the disk only for 70 s, and saw the error only at the end. |
| The same again | ae75f5c8 | Below. A machine used about 9 GB at the start. |

The last run began 60 s of real time after the launch, when 8,044 nodes were still indexing or lacked a link. The warm-up lasted 40 s, and recall was 100% in each 10 s from 20 s to the outage.
ae75f5c8 has the held replays, the explicit route errors and the confirming query. It lacks the later changes to slow entries, a holder's budget of hits, the search through a second entry, and the backlog's probes.

## Result

[Scale](../docs/internals/scale.md#the-outage) has the method and the rates of all fetches. These are of the fetches that kept both ends, and each cell is [the earlier run](relay-outage.md#result); this one.

| Began, s | Fetches | Failed | Median | Slowest 5% | Slowest 1% | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| 40 to 70 | 6,885 | 0; 0 | 10.55; 10.79 | 5.10; 5.25 | 3.28; 3.54 | 1.07; 0.90 |
| 70 to 90 | 4,586 | 0; 0 | 8.73; 8.87 | 3.92; 4.09 | 2.32; 2.60 | 0.69; 0.80 |
| 90 to 120 | 6,896 | 0; 0 | 8.45; 8.88 | 4.54; 4.71 | 2.98; 3.12 | 0.67; 0.80 |
| 120 to 150 | 6,984 | 0; 0 | 9.88; 10.34 | 5.07; 5.21 | 3.32; 3.46 | 0.94; 0.82 |

| The longest time without a verified chunk, s | Downloads | Median | 95% | 99% | Longest |
| --- | --- | --- | --- | --- | --- |
| 60 to 90 s | 7,209 | 1.0 | 1.1; 1.0 | 2.0; 2.0 | 8.0; 4.0 |
| 90 to 120 s | 7,102 | 1.0 | 8.1; 8.0 | 9.1; 9.0 | 14.0; **17.1** |

| Time, s | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | 160 | 170 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Running | 8,335 | 8,443 | 8,410 | 8,296 | 8,295 | 8,355 | 9,351 | 9,611 | 9,769 | 9,911 | 9,735 | 9,529 | 9,450 | 9,320 |
| Verified in the last 10 s, Gbit/s | 74 | 74 | 74 | 73 | 72 | 72 | 49 | 60 | 62 | 66 | 73 | 74 | 74 | 74 |

Downloaders reported 29,741 breaks, all as `link_down`. Sources reported 16,149 so, and one as a timeout. All 4,668 downloads that the report judged advanced within 10 s of the relays' return.
The nodes sent 14,166 locators and 81,631 queries. The checker found no violation, and had no case for `NoRefetch`, `ReportedBreaks` and `QuickRestart`.

## Where the time goes

These are all 26,092 measured fetches. The columns and the limit are those of [the first run](full-peak.md#where-the-time-goes).

| | Typical | Slowest 5% | Slowest 1% |
| --- | --- | --- | --- |
| **Rate, Mbit/s** | **9.40** | **3.68** | **2.16** |
| The fetch alone, on the lines of its ends and their entries | 41.5 | 19.0 | 21.8 |
| Size, MB | 38 | 40 | 40 |
| Search, s | 2.05 | 3.51 | 6.02 |
| First byte, s | 2.13 | 2.52 | 2.77 |
| Ramp-up, s | 1.49 | 1.87 | 1.97 |
| Transfer, to the end of the file or of the run, s | 17.0 | 33.9 | 40.0 |
| **Why:** the start took over half of the time, % | 8 | 9 | 11 |
| The user's downlink was full | 15 | **47** | **49** |
| The entry's uplink was full | 27 | 18 | 15 |
| The holders' uplinks, or those of the entry's friends | 4 | 1 | 1 |
| No line near an end: relays in the middle, or the protocol | **38** | 13 | 10 |
| A broken circuit, or no data at all | 8 | 12 | 15 |
| CPU use of the user's machine, % | 40 | 39 | 39 |

| Phase of all fetches, s | Half are done | 90% | 99% | The last | Limit |
| --- | --- | --- | --- | --- | --- |
| Search | 1.92 | 2.65 | 5.43 | 30.0 | 0.2 |
| First byte | 2.02 | 2.58 | 3.04 | 35.4 | 0.2 |
| Ramp-up | 1.01 | 3.03 | 7.04 | 35.0 | 0 |

A node computed for 3.7% of a core, and the busiest for 25%. Its uplink was in use for 43% of the time. Its files were in RAM, and for the rest it waited for packets. On a machine, some thread waited for a core for 10% of the time.
The last ones of each phase took about as long as the outage. We did not trace them.

## What it shows

- **Admission costs the peak nothing.** No downloader saw `congested`, and the medians are 2 to 5% higher. That is one run of each version, on other machines and with another choice of relays, so it is no proven gain.
- **The median still misses its target of 11.5.** The network verifies 74 Gbit/s with 8,300 downloads and with 9,500, so the obstacle is [unchanged](full-peak.md#what-stands-in-the-way): full lines in mid-route and the entries' uplinks.
- **A node needs 2 MB more,** 34 on average. The largest had 51.6 MB, which is within its bound only by the allowance for its files. The short run of f79cac0d had 31.6 and 48.6, and the cause was not examined.
