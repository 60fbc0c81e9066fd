# Why the evening's median is at 60% of its limit

**Problem.** In runs of 600 s, the evening had a median of 5.7 Mbit/s against a *shared limit* of 9.6, for no known cause. The target was 7 / 0.27.

**Result.** That limit left out the relays between the entries, and 1.1 s of each start. With both, a router that knows the load of every line gets 7.6, and
the protocol has 78% of that. **The target is missed, and the protocol is unchanged:** the best combination gained 3% on seeds that it was not tuned on.

## Method

Everything here is simulated, on 53be5599, and nothing ran on real processes. Rates are median / slowest 5% in Mbit/s. The scenarios are `bench-evening-long`,
made [*quiet*](measurements/fetch-bottlenecks.md#method), in [the throwaway build](hundred-thousand.md) with the real flood. The machine had two to six times as
many busy threads as cores, so most runs end at 330 s, which is 30 s after the last measured fetch begins. That reads high: seeds 1 to 8 give 5.9 then, and
seeds 5 and 6 give **5.63 / 0.42** in whole runs of 600 s.

*Middle*, *low* and *paired* are [as before](circuit-count.md#method). Another seed for the nodes alone moves them by +1.1, −3.0 and 0.0 ± 0.7%.

## From the limit to the protocol

Seeds 1 to 4, with 1,857 fetches. Each row adds a constraint to the one above.

| Constraint | Rate | Median, % of the row above | Measured with |
| --- | --- | --- | --- |
| The lines of both ends and their entries; 3.1 s of start | 10.03 / 0.34 | | `vesna-sim shared-limit --ignore-relays`. Equal weights give the earlier 9.6. |
| **The relays between the entries,** with routes by the exact load | 8.11 / 0.31 | **81** | `vesna-sim shared-limit` |
| A start of 4.2 s, as measured below | 7.59 / 0.31 | 94 | `--start-s 4.2` |
| **Routes are found by floods** | 6.30 / 0.33 | **83** | A throwaway model of flows, with the protocol's holds, locators and choice of circuits |
| Packets, windows, and the source's flatter weights | 5.93 / 0.31 | 94 | The simulator |

On seeds 5 and 6, the first three rows are 9.00, 7.70 and 7.14. The router is greedy, so these are yardsticks and not bounds. A fetch that is alone in the network,
with the best routes and 3.1 s of start, has a median of only 10.7.

## Where the time goes

The 372 fetches between the 40th and the 60th percentile, by the line at which most of their cells waited longest. From `--log-flows` and the phases of
`bench/bottlenecks.py`. *At the limit* is the time that the file takes at the fetch's max-flow, and *sharing* is what the lower steady rate adds. The times are
medians in seconds, so they do not add up. *Shared limit* is the median rate of the same fetches in the second row above.

| Bottleneck | Fetches, % | Its uplink | MB | Duration | Search | First byte | Ramp-up | At the limit | Sharing | Last chunks | Rate | Shared limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **A relay in transit** | **38** | 12.1 | 19 | 24 | 2.3 | 1.0 | 1.1 | 7.0 | **10.1** | 0 | 6.1 | **10.5** |
| The holder | 24 | 14.6 | 24 | 33 | 2.1 | 1.0 | 1.0 | 13.6 | 8.6 | 0 | 5.8 | 6.9 |
| The user's entry | 15 | 11.4 | 25 | 32 | 2.0 | 0.9 | 0.9 | 19.3 | 4.6 | 0 | 5.7 | 6.6 |
| The user's downlink | 10 | | 25 | 32 | 1.8 | 1.0 | 0.6 | 26.9 | 0.3 | −0.1 | 6.1 | 6.1 |
| The holder's entry | 10 | 14.9 | 24 | 33 | 2.3 | 1.0 | 2.1 | 16.7 | 8.0 | 0.1 | 5.7 | 7.2 |
| No queue | 2 | | 6 | 9 | 2.2 | 0.8 | 1.0 | 1.5 | 3.9 | −0.4 | 5.9 | 8.6 |
| All | 100 | | 22 | 29 | 2.2 | 1.0 | 1.1 | 13.0 | 7.6 | 0 | 5.9 | 7.5 |
| All, mean % of the duration | | | | | 9 | 4 | 4 | 47 | 37 | 0 | | |

- **The bottleneck is a cable line, and it is full.** Messages take 83 to 86% of those uplinks, where a full one has 85 to 89%. 99% of the cells are stored.
- Of the cells that wait at a relay in transit, 80% wait at one of 8 to 20 Mbit/s, and 5% at fiber. With half of the nodes offline, such relays connect the
  fiber nodes. On seed 1, the mean fiber uplink is 15% used.
- Only the first row is far from its limit. Its fetches have three circuits to two holders, and last 24 s. A search brings one route to each holder, and a
  further one needs a locator and another start.
- A route returns through the holder's own relay for 23% of the cells, but only 4% wait there.

## What each change gains

In the simulator, against the same seeds without the change. Gains are in percent.

| Change | Seeds | Middle | Low | Paired | Cost |
| --- | --- | --- | --- | --- | --- |
| Locators from 5 s before the end, four in a row, 3 s apart, then every 20 s, and below 25 Mbit/s | 1, 2 | +3.3 | −0.5 | +2.7 ± 0.6 | Nearly three times the locators |
| A hit's fair share counts circuits by their weights; the holds do not | 1, 2 | +2.9 | −3.5 | +1.6 ± 0.7 | |
| A circuit starts at 1.4 times its mark, and the *n*th at that ÷ √*n* | 1, 2 | +3.7 | +1.7 | +2.2 ± 0.6 | |
| Weights fall with the square of the bytes received, down to 1/32 | 1, 2 | +2.4 | +1.2 | +2.6 ± 0.7 | **13 `congested` breaks, for none** |
| A source's weights are equal up to 3 Mbit/s, not 8 | 1, 2 | +2.9 | +7.3 | +2.5 ± 0.7 | |
| | **5, 6, for 600 s** | −0.8 | +6.2 | 0.0 ± 0.7 | |
| | `bench-slow-lines-long`, 1 to 3 | +1.6 | +1.6 | +0.6 ± 1.7 | |
| | `bench-copies`, 1, 2 | +2.8 | +2.6 | +1.7 ± 0.9 | |
| Both changes of the weights | 1, 2; 3, 4 | +4.3; +0.4 | +9.0; +3.6 | +4.4; +2.1 | 21 breaks; none |
| **The start, the source's weights, and locators from 5 s before the end and every 25 s** | **5 to 8** | **+2.8** | +9.2 | **+2.8 ± 0.5** | 53% more locators |

The last row takes 5.95 / 0.49 to 6.12 / 0.58. It is not shipped. A network of 40,000 has no budget left for further locators, and a faster start works against
the downloads that share a full line. The source's weights gain about 6% for the slow fetches and nothing for the median. That is twice the noise, and its cost at a
weak holder with dozens of downloads, whose cells then expire sooner, was not measured.

The model of flows is quick enough for more options. Its middle is 6.24, and differences below 0.1 are noise.

| Option, in the model | Middle |
| --- | --- |
| No locators | 5.93 |
| A locator every second and 16 circuits, for 27 times the locators | 6.62 |
| That, and relays hold locators by their spare capacity, for up to 3 s | 6.70 |
| Only holding locators by the spare capacity; only holding them four times as long | 6.27; 6.21 |
| All holds twice as long; four times, for up to 3 s; by the square of the shortage | 6.30; 6.29; 6.33 |
| Holds partly by the line's rate; relative to 50 Mbit/s; by the circuits' weights | 5.84; 6.05; 5.87 |
| Each hop of a flood takes 50 ms less | 6.54 |
| Each user's entry is the one with the widest path to the fiber nodes, which no node can know | 6.42 |
| Equal weights everywhere; higher weights for slow downloads | 5.65; 6.08 |
| Half a second less of ramp-up | 6.38 |
| Three times the locators, held by spare capacity, with the steeper weights, that entry, and quicker hops and ramp-up | 7.14 |

## Wrong guesses

- **That the transfer loses most of the gap.** It loses 6%.
- **That a locator which avoids full relays finds the routes of the ideal router.** It does not even with holds of 3 s, which a relay's limit of 2 s forbids. We suspect that those
  routes come too late for a fetch of 24 s, and did not measure that.
- **That small gains add up.** Three changes of 2 to 3% each on the tuning seeds gave 2.8% together on others.

## What stands in the way

7 Mbit/s is 92 to 98% of what the ideal router gets. Every option of the model together gives 14%, which would be 6.4 in whole runs, and two of those options
cannot be built as modelled. More needs wider lines between the fiber nodes: mirrors that stay on, or more friendships among those nodes, which [the evening](evening.md) measures.
