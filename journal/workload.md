# Generating the peak

## Problem

The peak is given as a state, 0.2 running downloads per node, but a scenario is a list of times that must not depend on
the version under test. Runs last two minutes, and the largest download takes an hour.

## Arrivals

| Option | Outcome |
| --- | --- |
| Poisson arrivals at the steady-state rate | The mean fetch lasts about two minutes at the target rates, so a run ends long before the load is reached. Not built. |
| Start with a steady-state population | Running downloads are biased by size: about 30% would be the files of 100 MB to 2 GB, which is some 60 GB for 1,000 nodes. Not built. |
| Start a fetch when one ends | Holds the load exactly, but a faster version would get a different, heavier scenario. Not built. |
| **One sequence per running download; the next fetch starts when the last would end at a target rate** | The load is there after 20 s, and is the same for every version. |

My guess was that this would give about 0.2. The network is faster than the targets, so it gave less:

| Nodes | `--fetch-load` | Running per node |
| --- | --- | --- |
| 200 | 1 | 0.12 |
| 2,000 | 1.3 | 0.17 |
| 10,000 | 1.3 | 0.22 |

So the report prints the achieved figure, and measurements raise `--fetch-load` until it is near 0.2.

An unfinished fetch counts with its rate so far. One issued in the last 5 s of a 120 s window scores 0, and such fetches
would be 4% of all: the 5th percentile would measure the end of the run. The metric stays as it is, and the generator
starts no fetch in the last 20 s. That lightens the last 20 s, which the achieved figure includes.

## Graph

Random graphs of degree 9 have no clustering and are too short. Circles of 6 to 9 nodes supply the triangles, and the
share of other links that may leave a region of 500 sets the distance. The first guess, a density of 0.76 within circles
and 30% national links, gave a clustering of 0.34 and a mean distance of 6.05 at 40,000 nodes. A test holds the present
values, 0.70 and 27%, to 0.29–0.32 and 5.9–6.15.

## Names

Surnames are composed of syllables, one for every 150 files, so a query for a guest and a topic matches about 3.5 files at
any size. With a fixed vocabulary, hits per search would grow 200-fold between 200 and 40,000 nodes. Queries that match
nothing use surnames of the same shape, so they still reach the index with a real topic word.

## Roofline

The exact max-min rates with free routing are a multi-commodity flow problem, too large for 8,000 downloads on 40,000
nodes. Progressive filling in steps of 10%, with a bidirectional search that avoids nearly full relays, gives a feasible
allocation in seconds. It shows that the slowest fetches are limited by their only holder's line, not by routing: its 5th
percentile is 0.4 to 0.6 Mbit/s from 2,000 to 10,000 nodes.

## A network can be too small

On 30 nodes, 400 searches a second are 13 for each node, and recall was 41%; on 200 nodes the same build had 100%. The
machine was at 98% CPU in the first run, and the cause was not isolated. Use `--load` to thin a small network's searches.

## The bound on a fetch

The report's first roofline was a max-min fair allocation over ideal routes, for the fetches running at three moments. It
was a feasible allocation and not an upper limit, it left out copies made during the run, and slow fetches were
over-represented in it, so measurements exceeded it. It is replaced by a bound for each fetch, from the lines of its ends
alone. That is far above what a network can give all fetches at once, but achieved ÷ bound separates a slow holder from a
slow protocol.

Completion first counted only fetches that had ended. When downloads began to wait for a lost holder instead of failing,
that would have raised it for nothing, so a stalled fetch now counts as not completed.

## Starting in the steady state

With Poisson arrivals from an empty network, a run of 140 s has less than half of its final downloads, and overstates the median by 30%.
A run of 12 minutes is too expensive on 40,000 processes. `--steady-rate-mbit` adds the fetches that earlier arrivals would have left.

The simulator ran `evening --nodes 2000 --mirrors placed --load 0.125 --fetch-load 14.4`, on seeds 1 to 3. Counts are summed.

| Run | Measured, s | Running at the start; 20 s before the end | Median / slowest 5%, Mbit/s | Fetches |
| --- | --- | --- | --- | --- |
| Long, from empty | 500–720 | 636; 803 | 6.08 / 1.00 | 2,057 |
| Short, from empty | 40–140 | 264; 358 | 7.88 / 1.84 | 800 |
| `--steady-rate-mbit 7` | 40–140 | 582; 630 | 6.36 / 1.30 | 800 |
| **5** | 40–140 | 697; 695 | 6.00 / 1.33 | 800 |
| 4 | 40–140 | 828; 781 | 5.47 / 1.16 | 800 |

The rate at which the count is level also gives the long run's median. It does not give its slowest 5%, which stays a third too high.
The model does not know which relays are congested, so it may leave too few downloads behind them; that was not tested. The first guess,
a rate near the median, was too high.

- Only fetches that outlast the warm-up are started. At 190 arrivals a second, those fit into 20 s of the searches that they replace.
- A file of its own for each such fetch added 38 GB to each of 254 machines, and gave one node 58 GB. Rounding the sizes, so that
  fetches of one popular file share a few, and cutting them at 1.5 instead of 2.5 times the run's length, left 12 GB.
