# Where a fetch's time goes, and what more load breaks

## Method

Figures are simulated, as median / slowest 5% in Mbit/s, with `vesna-sim run --log-flows` and `bench/bottlenecks.py`. The machine had two to
seven times as many busy threads as cores, which limited the seeds. A throwaway build charged for chunks without carrying them, and replaced
X25519. Unless a row says otherwise, the scenarios are [*quiet*](fetch-bottlenecks.md#method): seed 1 of `bench-evening` gives 5.61 / 0.76
that way, and 5.39 / 0.64 with its searches. *Middle*, *low* and *paired* are [as before](../circuit-count.md#method), with a standard error.

## Where the time goes

Before the changes below. The *limit* is the max-flow of one fetch alone, through the fastest entries, at 86% goodput. *Sharing* is the time
by which the steady rate is below that limit. *Typical* is the 45th to 55th percentile. Times are in percent of each fetch, and ramp-up and the last chunks
are negative if the rate was higher then.

| Network; fetches | Cohort | Rate | Limit | Search | First byte | Ramp-up | At the limit | Sharing | Last chunks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bench-copies --nodes 2040 --fetch-load 1.3`, 0.22 running; 775 | Typical | 13.9 | 50.6 | 13 | 6 | 6 | 35 | 36 | 3 |
| | Slowest 5% | 4.20 | 7.26 | 8 | 3 | −2 | 52 | 39 | −1 |
| | Slowest 1% | 2.30 | 7.26 | 5 | 2 | −11 | 34 | 75 | −6 |
| `bench-evening --nodes 6000`, 0.21 running; 411 | Typical | 4.08 | 15.1 | 11 | 4 | 6 | 30 | 46 | 3 |
| | Slowest 5% | 0.28 | 1.16 | 8 | 4 | 0 | 17 | 70 | 1 |
| | Slowest 1% | 0.05 | 0.86 | 6 | 5 | 0 | 5 | 83 | 1 |
| `bench-slow-lines`, four seeds; 134 | Typical | 1.40 | 7.14 | 6 | 3 | 5 | 33 | 56 | −3 |
| | Slowest 5% | 0.13 | 1.58 | 4 | 4 | 1 | 9 | 81 | 1 |

None of these fetches had a break. The next table has the node at which their cells waited longest, and what that uplink carried, in percent.
A full uplink has 85 to 89% of messages, and the rest is headers and the pacer's margin.

| Network, cohort | Holder | Its entry | Other relay | User's entry | User's downlink | Data on that uplink | Of it: for an end or entry there; in transit or looping; for fetches twice as fast |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Copies, typical | 14 | 12 | **33** | 17 | 14 | 79 | 52; 48; 1 |
| Copies, slowest 5% | 1 | 0 | 8 | **51** | **40** | 81 | 74; 11; 14 |
| Evening, typical | 31 | 6 | **44** | 16 | 3 | 83 | 46; 53; 2 |
| Evening, slowest 5% | **48** | 10 | 20 | 22 | 0 | 80 | 73; 17; 11 |
| Slow lines, typical | **64** | 4 | 25 | 7 | 0 | 81 | 62; 37; 1 |
| Slow lines, slowest 5% | **100** | 0 | 0 | 0 | 0 | 87 | 79; 6; 14 |

So the slow fetches wait at a line that is full of data, most of it for fetches that are as slow and have no other way. With copies, 22 of the 38
slowest shared that line with another download **of the same user**, which is the one thing that a node can change by itself.

## More load

| Case, one seed each | Running per node | Rate | Data cells not stored | Breaks |
| --- | --- | --- | --- | --- |
| Copies, twice the fetches | 0.33, level | 12.6 / 4.9 | 3.8% | 0 |
| Copies, four times | 1.5, rising | 4.6 / 2.0 | 1.5% | 0 |
| The evening, four times | 1.1, rising | 1.58 / 0.12 | 1.4% | 0 |
| The evening, twelve times | 4.3, rising | 0.08 / 0.01 | 2.5% | 188 |
| The evening; the busiest 3% of the relays are killed | 0.21 | 4.62 / 0.02 | 2.0% | 878 |
| 120 listeners on a holder of 30 Mbit/s | | 0.19 / 0.12 | 2% | 0 |
| The same on 46 Mbit/s, behind an entry of 10 | | 0.05 / 0.02 | 56% | 360 |

More fetches cause no collapse: the lines stay full of useful data. After the kill, 59 of 89 broken downloads had no chunk for a median of 12 s.
Three of the 97 measured fetches there failed, and eight running ones never moved again.

## What each change gains

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| A silent main circuit earns one more locator | The kill above: median gap of the downloads that stalled | 12 s | 8 s |
| | One relay of two is killed: mean gap, 12 and 120 trials | 11.1 s | 5.7 s |
| A stalled link sheds no circuit | `busy-relay`, two seeds: `congested` breaks at the restart | 370; 371 | 4; 1 |
| The source applies the weights of long downloads | Copies at twice the load, seeds 1 to 4, 568 fetches | 12.2 / 4.83 | 12.5 / 4.59; paired +1.7 ± 0.7% |
| And the relay and the endpoint share by their true weights | The same, in prototypes | 12.5 / 4.59 | 13.0 / 4.66; paired +3.3 ± 0.7% for both |
| Both as shipped | Seeds 5 to 8, not tuned on, 519 fetches | 13.3 / 4.10 | 13.7 / 4.29; paired +4.2 ± 0.6% |
| | 2,040 nodes | 13.9 / 5.72 | 14.4 / 5.85; paired +2.0 ± 0.6% |
| | The evening, three seeds | 5.61 / 0.75 | 5.78 / 0.75; paired −1.1 ± 1.1% |
| The user's shortest download goes first | Copies at 1.6 times the load, seeds 11 to 14, 1,038 fetches that have 90 s to end | 15.2 / 5.23 | 14.9 / **5.82**; low +9%; the slowest 1% unchanged |
| | The evening, three seeds, with 20 s to end | 5.78 / 0.75 | 6.11 / **0.67**; paired −0.5% |
| All four | Slow lines, two seeds, 63 fetches; the 248 from the warm-up | 1.34 / 0.35; 1.22 / 0.24 | 1.70 / **0.26**; 1.17 / 0.24 |

**The last change looks worse in a short run.** The longer download waits and then catches up, and a run that ends in between counts only
the wait. In the evening, two such fetches, 23 and 28 s old, entered the slowest 5%; no long run of it was made. An earlier form, with 20 s to end, gave 13.8 / 4.76 for 13.7 / 4.29, but a slowest 1% of 1.47 for 2.13, and on 2,040 nodes 14.4 / 5.84 for 14.4 / 5.85.
That form also let the waiting download close its circuits as slow, and one then stayed at a quarter of its rate. Without the condition
that the line is half full, the low part gained 2.3% in place of 3.5%.

An exact order by missing chunks gave 15.2 / 6.02 and a slowest 1% of 3.30 for 2.95, which its commit's message quotes. But a source controls what its own
download lacks, so the moment at which the order changes would tell it the other's size. The order was by powers of 2.

**That change, 4a85a56, is not shipped.** Even so coarsened, a source or relay could read from a download's weight that the same user runs a shorter one, and
its size within a factor of 2. The threat model allows neither. Its gain was on the network with copies, where the slowest 5% already meet their target, and
the two workloads that miss theirs looked worse. The figures for all four changes in this file, and those of the first audio, include it.

A source below 8 Mbit/s keeps equal weights. A cell that gets under half a chunk a second expires before its turn, and the
benchmark could not show that: its slow downloads never reach the 11 MB of the first halving.

The first change made `downloads_behind_one_bottleneck_finish_one_after_another` fail on seed 0, once the order of downloads was reverted: its twelfth download
ended after 171.8 s, for a limit of 170. A timeout behind a long queue counted as silence. It no longer does if the last chunk waited for twice the target delay.
That test's mean fell from 158.0 s (60 seeds) to 155.9 (40 seeds), against 156.3 without the first change. It still fails on 1 of those 40 seeds, and on 2 of 60
without the change, so its passing seeds are partly luck. The test of recovery gives the same result on 30 seeds; one of them fails its set-up, before and after.
The kill of the busiest relays was not repeated.

The stalled link was found because the first change made `rotation_breaks_no_circuit_and_restart_fails_no_download` fail, with 104 late downloads
for a limit of 100. Ignoring starved flows only from the stall's second second on changed nothing: those of the first sufficed.

With all four changes, in the exact order, the anonymity benchmark's `circuits` on 1,000 nodes and seed 1 names 0% of the downloaders and 0.44% of the sources, against
0 to 0.05% and 0.44 to 0.54% on three seeds before. It ran in the throwaway build, and has no guesser that links two downloads.

## What gained nothing

| Attempt | Result |
| --- | --- |
| A locator whenever the rate halves | The same gap of 8 s, with 55% more locators without any fault, and new fetches 3% slower |
| Weights down to 1/32; halving from 4 MB on | 0.0%; −0.2%, and −1.5% for long downloads |
| Measuring the rate over 16 chunks, not 64 | +1.2% on the tuning seeds, and −0.1% on others |
| Doubling the rate until the first queue | −0.6%, with a third more waste |
| A link's next turn follows its current weight | Not separated from the noise; left out |
| In a crowd: backing off at a delay of 1.2 s; a smaller window; 12 MiB of queue at the source | A slowest 5% of 0.12, 0.14 and 0.10, against 0.12 |

## First audio

`bench-evening --mirrors placed --listen-kbit 128` with its searches, in the throwaway build with the exact order. Every playback started.

| Seed; playbacks | First audio, s: median; p95 | Playbacks that stall | Stalled time | Fetch rate |
| --- | --- | --- | --- | --- |
| 1; 100 | 2.58; 5.70 | 3 | 0.33% | 7.94 / 2.73 |
| 2; 113 | 2.88; 5.48 | 2 | 0.91% | 8.51 / 1.53 |
| 3; 125 | 2.56; 4.72 | 2 | 0.04% | 9.23 / 2.58 |

The stalled time misses its 0.3%, and rests on seven playbacks, whose cause was not examined. The code before these changes was not run.

## What stands in the way

- **The slowest 5% without copies** have a quarter to a twelfth of their limit alone, because their holder or entry is on ADSL and has other
  downloads that are as slow. Against [the shared limit](fetch-bottlenecks.md#rooflines) of 1.12, the evening's 0.71 is within a factor of 1.6. With
  searches, that line gives 26% to hits and the flood. Only copies, or serving short files at the cost of long ones, would give more.
- **Weak relays in transit** limit about one in eight of the evening's slowest tenth, although a wider route exists. A hold is at most 1 s, which
  a detour of five hops takes too. A query that weak relays drop would let a friend confine it to one entry.
- **A relay whose uplink is about as fast as its downlink** can fill that downlink with relayed data, which gave the slowest fetches of the real
  run of 40,000. A fixed reserve for its own downloads, such as half of it up to 8 Mbit/s, would leak nothing. It was not built: a node does not measure its whole downlink.
- **The typical fetch** spends a fifth of its time before the first byte, much of it in virtual hops, and shares a full line in mid-route.
- **Downloads below 0.5 Mbit/s** still lose 11 to 21 s when a relay dies, as do those whose holder loses its entry. An early locator for each
  would make a busy relay's restart flood thousands.
- **A crowd behind a slow entry** wastes half of the holder's uplink, since the source admits by its own line. The entry stays full, so admitting fewer
  would serve some listeners and leave the others nothing.
- **The crowd on real processes** had 0.23 / 0.10, against 0.27 to 0.38 / 0.24 to 0.28 here. Without the searches the two nearly agree on one
  file: 0.34 / 0.24 real, and 0.33 / 0.29. A simulated holder with a third less uplink gives 0.19 / 0.12, so the real one probably loses about that to its 1,440
  hits a second. That is unverified: the one real run with searches stalled with the machine.
- Real nodes report only flushed bytes, once a second. So their *first byte* is about 1.1 s later than here, with the same chunks after 2 s.
