# The simulator's level of detail

## Problem

One machine holds about 1,000 real nodes, and a run takes as long as its scenario. Tuning needs
many runs, the promises need many seeds and hours of key rotations, and route lengths need 40,000
nodes. A model of the protocol would not find the protocol's bugs, so the simulator runs the real
`Protocol`. What remained to choose was how much of the link layer to run, and how to use 32 cores.

## Messages, not packets

A data cell is 13 packets, and QUIC costs a real node more CPU than the protocol does. So a link is
modelled per message: bulk messages share the uplink as a fluid, the other lanes suspend it, and a
loss is a delay. A packet-level model was not built. The question was whether this one is close
enough, and it was so at the first try, with no constant fitted (seed 1, commit 5596f49):

| Scenario | Figure | Simulated | Real processes |
| --- | --- | --- | --- |
| 200 nodes, searches only | upload, Mbit/s: all / fiber / cable / mobile / ADSL | 1.45 / 2.00 / 1.26 / 0.91 / 0.56 | 1.47 / 2.03 / 1.28 / 0.92 / 0.57 |
| | search latency, median / p95 | 2.75 / 3.68 s | 2.86 / 3.73 s |
| 500 nodes, searches only | recall | 98.8% | 98.7% |
| 200 nodes, peak | fetch rate, median / p5 (29 fetches) | 7.9 / 2.2 Mbit/s | 9.0 / 2.3 Mbit/s |
| | first byte after the hit, median | 1.48 s | 1.65 s |
| | upload, Mbit/s | 4.68 | 4.58 |

The node's read tick is part of the model because it adds to every hop: a real node that only
relays searches wakes 20 times a second.

The model hides what the link layer gets wrong. A simulated node knows its line's rate, so the slow
first download of a fresh real node never showed here.

## Parallel windows

No packet arrives sooner than the shortest link's delay, 6 ms on the reference lines. All nodes run
through such a window in parallel, and send to each other's mailboxes. Events are ordered by time,
sender and the sender's counter, so the threads cannot change the history; a test compares 1 and 4.

The engine is about a tenth of the CPU time. The rest is the protocol, and most of that is the flood:
9 to 14 µs per node and query, mostly cache misses, because a node's state is cold at each of its
ticks, as on a real machine. So a run costs 0.4 to 0.6% of a core per node and simulated second at
400 searches/s, and runs that only concern transfers should lower the search rate.

A wrong expectation: that 500 nodes at peak would take a few seconds. The first run of 120 s took
710 CPU seconds. Each window ends in a barrier, so on a machine that other work also loads, one
preempted thread stalls all; several scenarios in one process fill those gaps.

## What the seeded tests found

| Test | Finding |
| --- | --- |
| Two hours over a 300 kbit/s hop | A lone circuit was shed as `Congested` every 20 to 60 s. |
| A relay with 2,000 circuits | Only 795 stayed open, though each could have had 0.25 Mbit/s. |
| The slow hop | The relay queued 6.3 MB for 2,000 circuits and 1.7 MB for 20, because the limit followed the uplink and not the link. |
| Pauses during a flood | In 6 of 600 seeds a flood started again after 70 or 130 s. The 24 seeds of a default run had passed. See [the flood](flood.md). |
| One flooder | Two separate causes of lost results. See [overload](search-overload.md). |
