# A slow line under many users' circuits

## Problem

With 3,000 downloads, a hop of 2 Mbit/s carried about 15% of its rate as verified bytes. And when a busy relay returned, up to half of its downloads did not advance within 10 s.
This is about many users. One user's many downloads wait in a backlog.

`bench/full_hop.py` puts 100 users behind a slow relay's uplink, a slow relay's downlink, or a slow holder. The downloads start within 40 s, and it measures from 60 to 180 s.
Figures are percent of the line. A line that carried only full data cells would have about 87% in the simulator, which paces at 95%, and 92% on real processes.

## Where the line went

Simulated, with 3,000 downloads, on seed 5 of the three that were not tuned on. The later rows include the backlog, which by itself ends a quarter of the retries.

| Slow line | Verified | Wasted data | Requests and statuses | Errors | Searches | Headers, opens on a downlink, and idle time |
| --- | --- | --- | --- | --- | --- | --- |
| Uplink, before | 52.8 | 7.0 | 5.3 | 11.6 | 6.1 | 17.1 |
| After | 74.2 | 1.2 | 4.3 | 1.2 | 3.9 | 15.1 |
| Downlink, before | 21.2 | 5.5 | 1.3 | 13.6 | 6.9 | 51.5 |
| After | 70.6 | 1.6 | 1.5 | 1.2 | 3.4 | 21.8 |
| Holder, before | 49.3 | 6.4 | 23.8 | 0 | 4.8 | 15.8 |
| After | 80.7 | 0.4 | 1.8 | 1.3 | 1.6 | 14.1 |

- **Retries kept the link overloaded.** Each had a new label, and so a new chance under the threshold. The threshold rose until cells starved, and then shed circuits that were delivering.
- **A refusal crossed the line that had no capacity.** An error has 180 bytes, and on a downlink the open's 500 come first.
- **A holder refused with two statuses.** They overflowed its queue, so two thirds of the breaks were [timeouts](bugs/timeout-without-a-fault.md).

## What each change gains

A prototype had a switch for each. Simulated, without the backlog, on the uplink with 3,000 downloads and seed 4, each row lacks one change.

| Without | Verified |
| --- | --- |
| Nothing | 71.8 |
| Any second threshold for opens, and so also the early refusal | 61.4 |
| The early refusal, at the relay before the line | 67.1 |
| Shedding by the ratio of statuses to data cells, which keeps about 30 circuits and not 70 | 65.9 |
| One open for each attempt of a congested download | 71.3 |
| The backoff to 42 to 48 s | 73.6 |

**Wrong guess: that the retry rate had to fall.** Once the relay before the line refuses, the backoff gains nothing on that line. It halves the refusals, from 17,355 to 9,255, which
matters on the other links and where that relay runs an earlier release. It cannot be longer, since a download without a chunk must report a break every 60 s. It was not measured
whether that is worth the longer wait, so it is the first thing to try without.

The early refusal applies only while errors take over 0.5% of the friend's line, and only to the friend whose opens are refused. Otherwise a slow hop would cost the circuits that avoid it.
A rule that compared opens with data cells needs no errors. It was not built, since it would refuse the retries during an outage as `Congested`.

Not kept:

| Attempt | Result |
| --- | --- |
| Rarer locators for congested downloads: a growing interval, or one that follows the network's load | 16% fewer, or as many. Each download floods about once, and on a mesh that finds another route. The growing interval also delayed `not_found`. |
| Admitting opens only while no flow starves | On 100 Mbit/s, 690 of 2,000 downloads ran, against 1,350 before. |
| A burst of any size sheds nothing for 6 s | A batch on 256 kbit/s received 1.31 times its bytes, against 1.20. |

## A relay's return

600 downloads of 150 users share 25 Mbit/s, and a relay after that line is killed for 16 s. Before, 82% resumed within 10 s behind a slow relay, and 85% at a slow holder.
Each opened several routes at once, at the rates of old marks. Their low weights starved them, and the link shed them for 15 to 29 s.

| Without, simulated on seed 4 | Resumed, % |
| --- | --- |
| Nothing | 98.3 |
| The 6 s in which a link sheds nothing | 87.2 |
| One chunk in the first 5 s, requested again after 2.5 s | 93.5 |
| The measured rate in place of the marks of the other routes | 96.5 |
| The longer wait of routes that were congested before the outage | 99.3; on seeds 1 and 2 it had raised 94 and 98 to 99 and 100 |

Fewer downloads are judged now, since fewer run: 260 to 330 in place of 480 to 530.

**A miss:** with 2,000 downloads of 500 users on 100 Mbit/s, 94.0% of the 1,218 running ones resumed, against 86.2% of 1,351. That queue holds 180 cells, and the link begins to shed
8 s after the return. The 2,000 circuits of `busy-relay`, on 500 Mbit/s, all resume in the simulator, as 99.95% did before. The miss has no test: the network of `full_line.rs` did not show it at that size, with the slow line at the relay or at the holder.

## Result

[Performance](../docs/internals/performance.md#a-full-line) has the real processes. Before, with 3,000 downloads and one run each, they had 58.6% on the uplink, 32.7% on the downlink and
55.7% at the holder, and 466 of 509 downloads resumed at the holder. `busy-relay` passed the checker at 46% CPU, except that one node had 53 MB in the profile `release`, against
55 MB before. Its earlier run was at 98% CPU, so the 77% that resumed there are no baseline.

Simulated, on seeds 5 to 7:

| Slow line | 30 downloads | 300, before | 300 | 3,000, before | 3,000 | 3,000 until 600 s, seed 5 |
| --- | --- | --- | --- | --- | --- | --- |
| Uplink | 81 | 68 to 69 | 79 | 51 to 53 | 74 | 76 |
| Downlink | 86 to 87 | 60 to 61 | 82 to 83 | 16 to 22 | 70 to 71 | 75 |
| Holder | 85 | 75 to 77 | 83 to 84 | 46 to 49 | 81 | |

With 375 users, who form no backlog, the uplink has 73% and the downlink 69%. What remains is one locator and one hit for each download, 8 to 9% of those 120 s.
In `slow-hop`, the fast fetches take 23 to 25 s beside 2,000 circuits, and 24 to 26 s without them.

## Rarer repeats of a congested download's locator

`slow_relay_under_800_downloads_carries_75_percent_verified_bytes` failed after an unrelated change of a timer. It had passed by its seed: 3 of 12 seeds failed before that change, and 4 after it.
From 60 to 150 s, requests and statuses took 4.9% of the line, hits 2.9%, the flood 1.9% and errors 1.3%.

| Change | Verified, % | Seeds below 75% | Cost |
| --- | --- | --- | --- |
| Errors may take 0.1% of the line, and not 0.5% | 74.6 to 76.8 | 2 of 9 | |
| Shedding to 0.4 statuses for each data cell, and not 0.6 | 74.6 to 77.3 | 1 of 12 | Only 181 downloads run on 25 Mbit/s, which fails the test of a relay's return. |
| A congested download floods half as often | 76.4 to 77.6 | 0 of 6 | On a mesh, the first other route comes twice as late. |
| **Its first locator stays, and each further one is 2.5 times as late** | 74.7 to 77.7 | 1 of 12 | A holder that appears meanwhile is found after up to 160 s, and not 64. |

The other figures on this page precede that change.

## Cost

- An overloaded line serves about 35 downloads in 2 minutes, where 120 had a short turn. The others are `congested`, and get in at random.
- After an overload has ended, a download can wait for 48 s, and not 29.
- A download of under 0.26 Mbit/s that is not being played loses up to 5 s after a break.
- On a slow downlink, the first 30 s of 75 new downloads a second delivered almost nothing in the simulated prototype. In one real run on a machine at 99% CPU, 1,372 of their searches failed.
