# Finding and following the uplink's rate

## Problem

Nodes are not told their rate, and the protocol needs it within seconds, before any bulk has moved. The queue that delays searches
is in the modem, so one pacer has to cover all links, at a rate that is right to a few percent. Lines have up to 1.5% loss, 15 ms of
jitter and buffers as short as 20 ms. A 5 MB file lasts about 3 s, which leaves no time for slow start.

Figures are from `cargo run --release -p vesna-link --example lines`: medians of five to eight seeds, in percent of the line.

## The signal

| Option | Verdict |
| --- | --- |
| Loss, as in Cubic | Random loss holds it far below the line's rate, and without loss it fills the modem. |
| Round-trip time | Includes the friend's uplink queue, its read tick and its delayed ACK. A downloader on ADSL would slow every sender. |
| One-way delay, from 6 bytes in each packet | Chosen. |

With send times and byte counts, two samples of a standing queue give the bottleneck's rate exactly, so the controller sets a rate
instead of searching for a window. The uplink uses the lowest delay of all links, and each link its own.

The first two options were rejected by reasoning, and were not built here.

## What each part gains

Each row removes one part from the controller as it was before the fixes for slow links and delay spikes below.

| Without | Case | With | Without |
| --- | --- | --- | --- |
| Trains | Estimate after 2 s, fiber 100 and ADSL 0.8 | 101, 103 | 2, 200 |
| | Goodput in the first second, fiber 100 | 95 | 1 |
| | Goodput 3 to 5 s after a throttle, fiber 100 | 95 | 52 |
| The jitter allowance | Goodput, mobile 12 | 87 | 60 |
| Slow growth near the peak | Queue p95, mobile 12 | 28 ms | 82 ms |
| | Worst seed's drops, fiber 40 | 1% | 8% |
| Taking back 2% at the start of a queue | Queue p95 under bursts, cable | 10 ms | 19 ms |
| The pause every 8 s | Worst seed's drops, fiber 40 | 1% | 3% |
| Sending links in random order | Estimate 2 s after a throttle, fiber 100 | 101 | 76 |

The pause gains little in runs of 20 s. Its purpose is the base delay, which is a minimum over 15 to 30 s.

## Trains

| Version | Estimate after 5 s on the three slow lines |
| --- | --- |
| The best result of all links | 117 to 129 |
| The median of the results within 65% of the best | 97 to 109 |

The maximum of nine noisy results is biased upward, and the plain median measures the friends' downlinks.

On Linux's `tbf` with a 16 kB burst, a train of 12 packets arrived at 120 Mbit/s on a 20 Mbit/s line. Half of that was accepted as a
lower bound, every 3 s, and the estimate swung between 15 and 60. Only a train that lasts 20 ms counts now. The emulated lines have
no token bucket, and could not show this.

## Failures

**Bursts inflated the rate.** Bursts of 0.3 s used the whole rate, so it grew, and ended before their queue could be measured. After
30 s the estimate was 120 to 154% on four of the lines. The queues' tails also passed for jitter and raised the threshold. Learning
jitter only after four quiet epochs, measuring from the last sample before a queue, and taking back 2% brought it to 86 to 101%.

**A 20 ms buffer hides its queue.** Above the true rate, each burst gets longer, and the first packet of the next finds *less*
queue. The only sign is loss. With a fixed limit of 7% for random loss, one seed in five cycled between 22 and 84 Mbit/s on a
40 Mbit/s line, with 11% drops. The links that left last in each burst took the loss, and their rates fell below 1 Mbit/s. Learning
each line's random loss, growing slowly near the peak and shuffling the links ended that.

**A slow link saw our own bursts.** With a few packets an epoch, all of them may wait behind another link's bulk. A link to a
1 Mbit/s downlink delivered 0.58. Its samples now have the pacer's backlog subtracted.

**Delay spikes.** A run on many machines lost a sixth of its fetch rate when the tunnels between them got busier. Independent
jitter for each packet had hidden the likely cause: two rising samples looked like a queue that we were filling, so a lightly used
line was cut to its current load. A delay that is redrawn about every 150 ms reproduced that.

| Mean delay of 15 / 30 ms | Mean estimate, fiber 100 at a quarter of its rate |
| --- | --- |
| One steep step cuts | 100 (worst seed 9) / 14 |
| Three in a row | 101 (100) / 88 |

Undoing part of a cut once its queue is gone raised the use of a full cable line under the 15 ms spikes from 77 to 94%. Fiber stays
at about 70%.

## Other traffic

A TCP upload keeps a deep buffer full whatever we do, and a delay-based sender then shrinks without end.

| Rule while a long queue stands | Our goodput on cable, mobile 3, ADSL 2.6 | Side effect |
| --- | --- | --- |
| Cut at any growth or loss | 17, 3, 2 | |
| Cut only at 25% growth or loss | 22, 12, 8 | One seed kept its own queue at 130 ms, with a rate that was too high. |
| Also decay by 2% an epoch, to 60% of the last cut | 10, 2, 1 | |
| Also decay, to 60% of the peak | 20, 7, 4 | Chosen. |

The rows span other changes, so only their large differences mean anything. With the last one the controller yielded twice: the
capacity decayed to 60%, and draining halved that.

It now counts the epochs in which the uplink's queue does not shrink although the rate is reduced. After 15 it keeps a share of the peak.
A queue of its own shrinks in those epochs, so a line that falls to half is not taken for competition: its queue stayed at 16 to
34 ms (p95), as before. The one loss is ADSL 0.8 throttled to a fifth, where searches alone nearly fill the line: 194 to 302 ms.

| Goodput / TCP's share | Cable 12 | Mobile 12 | Mobile 3 | ADSL 2.6 | ADSL 0.8 |
| --- | --- | --- | --- | --- | --- |
| Yielding, searches up to 40% of the line | 22 / 73 | 26 / 67 | 8 / 68 | 4 / 73 | 1 / 78 |
| Competing, the same searches | 43 / 49 | 39 / 52 | 29 / 45 | 25 / 46 | 13 / 46 |
| Competing, searches about 10% of a weak line, without the decay | 43 / 51 | 42 / 53 | 45 / 45 | 45 / 44 | 34 / 45 |
| **The same with 56% of the peak** | 41 / 51 | 40 / 55 | 44 / 46 | 45 / 46 | 32 / 48 |

The middle rows keep 60%, at which TCP fell below 40% on mobile 3 for three of five seeds after the link layer changed.

A 20 ms buffer is full at a delay for which the controller slowed by only 4%, so it never counted as competing.

| Goodput / TCP's share | Fiber 100, 20 ms | Fiber 70, 40 ms | Fiber 40, 20 ms |
| --- | --- | --- | --- |
| A queue is drained over 0.4 s | 76 / 20 | 32 / 67 | 70 / 23 |
| No rebound after a cut | 76 / 19 | 31 / 67 | 70 / 25 |
| Bursts of 5 ms, for twice the wake-ups | 53 / 43 | 31 / 67 | 69 / 24 |
| Drained over 0.04 s | 60 / 39 | 46 / 50 | 67 / 26 |
| **Drained over 0.1 s, from 30 Mbit/s** | 50 / 47 | 46 / 50 | 68 / 26 |

The last costs 1 to 2% of the line under a wandering delay of 5 ms. Fiber 40 is not solved.

## Which special cases are needed

Ten special cases could be disabled without a test failing. We disabled each in turn over the whole benchmark. Four showed nothing
until we wrote the case that they exist for. Each that remains has a test in `tests/virtual_time/rates/mechanisms.rs`.

| Without | Case | With | Without |
| --- | --- | --- | --- |
| Learning the jitter | Line use under 15 ms spikes, mobile 12 | 87 | 46 |
| Learning the random loss | Goodput at 6% loss, fiber 40 | 87 | 37 |
| Overflow without delay | Estimate after a throttle to half, fiber 40 | 111 | 148 |
| The pause | Queue after four minutes, ADSL 2.6 | 14 ms | 40 ms |
| Taking back 2% | Queue p95 under bursts, cable | 9 ms | 20 ms |
| Slow growth near the peak | Queue p95 under 15 ms spikes, mobile 3 | 57 ms | 205 ms |
| A second link's confirmation | Least uplink estimate while one friend's downlink dips, cable | 101 | 1 |
| Returning a link's share | The link's estimate 10 s after that, cable | 102 | 20 |
| The decay under a static queue | No case differed by more than the seeds do | | Deleted |
| Sending links in random order | The same; the other fixes for short buffers had made it redundant | | Deleted |

## Probes under a limit

A probe was sized by the line and not by the owner's limit. On fiber limited to 1 Mbit/s, the first second carried 3.0 Mbit. A probe
now has at most 100 ms of the limit, and its result counts as final: a rate above the limit need not be exact.

## On real processes

On 96 processes at peak, the median estimate was 1.00 to 1.01 of the true rate in each class of line, and 0.75 to 1.26 for single
nodes. On slow lines, two of five fiber nodes had only slow friends and estimated 0.3 to 0.4. A train across several links at once
would find their rate; they used at most a tenth of their line, so it was not built.
