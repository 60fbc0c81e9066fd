# What limits a fetch, and the rooflines

## Method

Figures are simulated, on the [benchmark's](../realistic-benchmark.md) scenario files, as median / slowest 5% in Mbit/s. One run takes 8 to 15
minutes of a core, on a machine that had little to spare, so there are few seeds. Three things made runs cheaper or more telling:

- A throwaway build replaced X25519, which is 40% of the time, and logged each circuit's wait at each node.
- A *quiet* scenario has only the fetches, and 0.2 Mbit/s less of each uplink in place of the searches. It served for tuning, and is no benchmark.
- A seed of slow lines measures 32 fetches. So comparisons add the 120 of the warm-up, and *paired* is the mean logarithm of each fetch's ratio.

## Rooflines

A fluid model gives every fetch its max-min share of the lines at both ends: the holders' uplinks, their entries', the user's entry and the
user's downlink. It has 86% goodput and 2 s of start-up, no searches, and no limit between the entries. So no routing or transfer can exceed it.

| Preset; seeds | Target | The fastest entry, as built | All of a node's entries | No entries |
| --- | --- | --- | --- | --- |
| `bench-slow-lines`; 5 | 1.1 / 0.2 | 3.49 / 0.43 | 5.46 / 0.43 | 6.50 / 0.43 |
| `bench-evening`; 3 | 5 / 1 | 10.8 / 1.12 | 12.7 / 1.25 | 19.8 / 1.37 |
| `bench-copies`; 3 | 12 / 3 | 23.1 / 5.96 | 27.0 / 6.63 | 27.8 / 6.63 |
| `bench-news`, the crowd; 3 | slowest 5%: 0.25 | 0.38 / 0.31 | the same | the same |

**No choice of entries helps the slowest 5% much.** They wait for one weak holder that several users want.

## Version 3, simulated

The runs are of several commits that all have compact queries, and precede the second correction below.

| Preset | Seeds | 61d13dc | Version 3 | Completed within the run | Recall, % |
| --- | --- | --- | --- | --- | --- |
| `bench-slow-lines` | 1; 2 | 0.18 / 0; 0.43 / 0.05 | 0.90 / 0.21; 1.88 / 0.20 | 25% | 99.98 |
| | 3; 4; 5 | | 1.12 / 0.19; 1.23 / 0.05; 1.06 / 0.15 | 19%; 13%; 25% | 100 |
| `bench-evening` | 1; 2; 3 | 4.19 / 0.14 on seed 1 | 5.21 / 0.66; 5.35 / 0.65; 5.15 / 0.65 | 40%; 46%; 39% | 99.97 or more |
| `bench-copies` | 1 | | 18.1 / 7.7 | 96% | 99.99 |
| `bench-news`, the crowd | 1; 2; 3 | 0 / 0 on seed 1 | 0.27 / 0.24; 0.38 / 0.28; 0.33 / 0.27 | none of the crowd | 100 |
| `bench-shutdown`, fetches begun in it | 1 | | 3.66 / 0 | 71% of all; all that were reachable | 99.88 during it |

## Where the time goes

Each circuit counts for the node at which its cells waited longest. Shares are in percent, and include the warm-up's fetches.

| Fetches | Search | First byte | Breaks | Cells lost | The source | Its entry | Other relays | The user's entry |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow lines, the slowest tenth | 4 | 3 | 0 | 2 | **82** | 9 | 9 | 0 |
| Slow lines, around the median | 3 | 2 | 0 | 1 | **54** | 3 | 37 | 6 |
| The evening, the slowest tenth | 7 | 3 | 0 | 8 | **40** | **40** | 0 | 16 |
| The evening, around the median | 8 | 3 | 0 | 1 | 33 | 8 | **38** | 20 |
| With copies, the slowest tenth | 6 | 3 | 0 | 4 | 0 | 3 | 0 | **97** |
| With copies, around the median | 12 | 7 | 0 | 4 | 16 | 7 | 30 | 30 |

- **The evening's slowest 5% miss their target of 1.** The roofline is 1.12 without any search or relay. Those fetches have a holder on ADSL with up to
  eight downloads, or an end whose only entry online is on ADSL.
- **The crowd's slowest 5% are at their target.** The holder of seed 1 has 46 Mbit/s for 120 downloads and 1,440 hits a second.
- **A full ADSL line gives 55 to 83% of its rate to data,** about 11% to hits and 5 to 25% to the flood. So all that remains in searches is a factor of about 1.4.
  On seed 4 of slow lines, one holder of 6,197 files on 2 Mbit/s gives 0.79 to hits and 0.41 to the flood, and its eight downloads are the slowest 5%.
  The roofline there is 0.23.

## What gained nothing, or was not built

| Idea | Result |
| --- | --- |
| A better choice of the active entry | Of 1,200 nodes on slow lines, none used an entry below 80% of its fastest. A quarter have a friend of twice that rate who is no entry. The node suggests that friend, and only the user can trust it. |
| A holder that serves through all its entries | The roofline's median rises by half on slow lines, and its slowest 5% not at all. A friend of several entries could intersect their clients. |
| Eight locators without a gain, in place of two | +2.4% paired on two quiet seeds, for four times the hits |
| Shorter cells below 1 Mbit/s | Not built. Such lines are full, and their slowest fetches lose 1 to 2% of the cells, so only the first byte would come sooner. |
| A faster start | It is 5 to 11% of a fetch without copies, and 19% with them, where the target is met. |
| Preferring a route that does not return through the holder's own relay | Not built. Such a route halves a weak holder's rate, in one of the evening's nine slowest fetches, and no mark shows it. |
| A first round trip of at least half the measured time | Kept, since a queue that lacks memory marks a false delay. Its gain was not separated from the noise. |

## The simulator against real processes

On slow lines the simulator was up to four times slower than real processes. We found two differences, and first blamed the wrong one.

**The order on the uplink.** The simulator started a cell on every link and gave each link an equal share. A real node finishes a cell before it
pulls the next, so the scheduler's weights decide. It now sends one cell at a time. On quiet scenarios that adds 5 to 6% paired, and a quarter to
the slowest tenth, together with the break after 12 s. **That is no gain of the product.**

**Searches without a reader.** A node pauses a search at its timeout, but the simulated user never left, so broad searches paged on. More than half of
their results came after the timeout. The simulator now pauses them too.

| 61d13dc on `bench-slow-lines --nodes 200 --seed 2 --fetch-load 1.5`, one run each | Rate | From the warm-up | Recall, % | Upload, Mbit/s a node |
| --- | --- | --- | --- | --- |
| Real processes, on a machine that was 83% busy | 0.29 / 0.04 | 0.42 / 0.10 | 98.7 | 2.79 |
| The simulator | 0.09 / 0 | 0.19 / 0.01 | 94.6 | 3.12 |
| With one cell at a time | 0.09 / 0 | 0.19 / 0.01 | 94.2 | 3.13 |
| **With paused searches** | **0.22 / 0.06** | 0.30 / 0.05 | 98.0 | 2.83 |

So the simulated gain of version 3 over 61d13dc above is too high, and [real processes](../../docs/internals/performance.md) are the measure. One known difference
remains: the simulator paces at 95% of a line, and a real node fills it.
