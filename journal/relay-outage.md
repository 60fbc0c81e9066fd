# Losing the busiest relays at the full peak

## The question

The brief names a failure that appears only at scale: a busy relay goes down, and thousands of downloads fail at once. One machine holds about 300 nodes
of the peak, where a route has 4 to 5 hops and a lost relay breaks a few dozen circuits. In a network of 40,000, a route has about 9. The searches for new
routes also cross the whole network, so their number grows with its size, while each relay's capacity for them does not. The simulator has no link layer,
and cannot restart 1,200 processes. The [first run of this size](full-peak.md) had no fault and only 7,500 downloads, and broke the bound on memory.

**With 40,000 real nodes and 8,000 running downloads, what happens to the slowest fetches when the busiest 3% of the relays are killed at once, and when they
return? Does the bound on memory hold now?**

The first run used 35% of 1,024 cores with its clocks slowed six times, so the same machines should carry a dilation of 4. A rehearsal on 7 machines
checks that, and the memory of a run that is twice as long.

## The rehearsal

2,040 nodes of ed61707 ran on 7 machines at a dilation of 4, with `--fetch-load 1.3`, for 200 s. Each machine used at most 12.6 of its 32 GB.

**Its first 80 s are invalid.** The run began 70 s after the launch, when a third of the nodes were still hashing their shares, about 500 GB of sparse files on each machine. Six of the
seven machines were at 100% CPU. In that time recall was as low as 79%, 42 fetches found nothing, and 51 breaks had no fault, so the checker reported `Recall`, `NoFailure` and `ValidRoutes`.
We first took that for too low a dilation, but the CPU fell when the hashing ended. After the kill of 62 relays at 100 s, none of the 602 downloads that kept both ends failed, and the longest gap was 13 s.

So the full run starts 330 s after the launch, has a dilation of 5, and lasts 170 s.

## Which relays

| Choice | Verdict |
| --- | --- |
| By the graph: the most friends or clients, as `busiest-lost` does | It guesses. Load follows the fast lines, not the degree. |
| By load, during the run | The shards do not talk to each other, and a scenario with such a fault could not be repeated on another version. |
| **By load, in the first run on the same network** | A node's relayed bytes are the smaller of its sent and its received ones. |

The chosen 1,200 had relayed 13.0% of the bytes in the first run. In this one they relayed 12.0% from 40 to 90 s, against 12.7% for the true top 3%. 824 of them were in that top, and 1,165 in the top tenth.

## Result

[Scale](../docs/internals/scale.md#the-outage) has the method and the rates of all fetches. Every node was ready at time 0, and indexing took 78 to 164 s of real time, so the lead of 330 s was twice too long.
These are the rates of the fetches whose downloader, one entry and one holder were not among the killed nodes.

| Began, s | Fetches | Failed | Median | Slowest 5% | Slowest 1% | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| 40 to 70 | 6,888 | 0 | 10.55 | 5.10 | 3.28 | 1.07 |
| 70 to 90 | 4,588 | 0 | 8.73 | 3.92 | 2.32 | 0.69 |
| 90 to 120 | 6,913 | 0 | 8.45 | 4.54 | 2.98 | 0.67 |
| 120 to 150 | 6,987 | 0 | 9.88 | 5.07 | 3.32 | 0.94 |

| The longest time without a verified chunk, s | Downloads | Median | 95% | 99% | Longest |
| --- | --- | --- | --- | --- | --- |
| 60 to 90 s | 7,287 | 1.0 | 1.1 | 2.0 | 8.0 |
| 90 to 120 s | 7,242 | 1.0 | 8.1 | 9.1 | 14.0 |

Progress is recorded once a second, so 1.0 is no pause. The 864 downloads whose fastest entry was killed moved again after a median of 7.1 s, and 11.1 s at most.

| Time, s | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 | 130 | 140 | 150 | 160 | 170 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Running | 8,302 | 8,459 | 8,477 | 8,390 | 8,339 | 8,449 | 9,459 | 9,804 | 10,034 | 10,230 | 10,111 | 9,970 | 9,849 | 9,710 |
| Verified in the last 10 s, Gbit/s | 72 | 72 | 73 | 71 | 70 | 71 | 48 | 58 | 61 | 64 | 71 | 72 | 72 | 73 |

Downloaders reported 31,819 breaks as `link_down` and 35 as `congested`, and none as a timeout. The nodes sent 14,915 locators in the whole run, against 82,457 queries.
Recall was at least 99.8% in every 10 s, from about 700 files each. The largest node used 49.1 MB, so the bound on memory holds now.
The checker had no case for `ReportedBreaks` and `QuickRestart`, which need known paths.

## Where the time goes

These are all 26,092 measured fetches, so a quarter began during the outage. The columns and the limit are those of [the first run](full-peak.md#where-the-time-goes).

| | Typical | Slowest 5% | Slowest 1% |
| --- | --- | --- | --- |
| **Rate, Mbit/s** | **9.05** | **3.58** | **2.14** |
| The fetch alone, on the lines of its ends and their entries | 41.1 | 19.4 | 21.4 |
| Size, MB | 39 | 38 | 39 |
| Search, s | 2.04 | 3.20 | 5.14 |
| First byte, s | 2.13 | 2.68 | 3.15 |
| Ramp-up, s | 1.28 | 1.86 | 2.31 |
| Transfer, to the end of the file or of the run, s | 17.8 | 36.5 | 39.3 |
| **Why:** the start took over half of the time, % | 8 | 8 | 10 |
| The user's downlink was full | 14 | **43** | **40** |
| The entry's uplink was full | 27 | 17 | 14 |
| The holders' uplinks, or those of the entry's friends | 3 | 1 | 0 |
| No line near an end: relays in the middle, or the protocol | **41** | 16 | 20 |
| A broken circuit, or no data at all | 8 | 15 | 17 |
| CPU use of the user's machine, % | 47 | 49 | 49 |

## What it shows

- **The brief's failure does not occur.** The loss of the relays cost running downloads a pause, and no failure, and the searches for new routes did not lower recall.
- **The pause is mostly detection.** A killed process closes nothing, so its friends need 5 s of silence to give up a busy link. We did not split the remaining 3 s between the locator and the first byte.
- **The peak is at the network's capacity.** It verified 72 Gbit/s with 8,400 downloads and with 9,900, while it sent 770 to 790 of the 1,461 that all uplinks have. So a backlog drains by only 13 downloads
  a second, and a rise in the rate of arrivals lowers everybody's rate. That is also the likely reason why the median fell from the first run's 11.2 to 10.6, with 7% more arrivals. The lower
  dilation and a new hold on locators changed too, and the three are not separated.
- **Traffic returns to a restarted relay slowly.** The 1,200 had 7% of the relayed bytes 5 to 10 s after their start, and 10% after 30 to 50 s, against 12% before.

We expected the slowest 5% to suffer most during the outage. They lost 14%, and the median 20%. Many of the slowest are limited by their own downlink, which the outage does not change.

The evening was not run on real machines: [the simulator](../docs/internals/scale.md) left little in doubt.
