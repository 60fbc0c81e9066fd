# Entries: a relay with no traffic of its own

## Problem

In version 1 a node's own messages shared its relay's queues and imitated relayed ones. A friend that logged recognized a
downloader on 87% of links and a source on 91%. One that sent probes was certain: it could move the node's admission threshold,
its search budget or its duplicate filter, and watch own messages react differently from relayed ones. [Tunnels](tunnels.md) fell
to the same probes, and so did every repair of the imitation that we could think of.

## Decision

The user chooses the friends that carry the node's traffic. `Relay` and `Endpoint` are two types that never call each other.
`Protocol` gives each its own copy of the keys, and divides the uplink between them.

| Choice | Alternative | Why |
| --- | --- | --- |
| The client link is two bits in a message's first byte | Further QUIC streams | The link crate, the simulator and the TCP transport need no change. |
| Each part has its own `Scheduler` | One, with a fourth link class | Marks and holds come from a scheduler's usage. With one, a friend could download a file in bursts and read the bursts in the relay's spare capacity, or the reverse, without filling the line. The price: each part overestimates its spare capacity by what the other sends. |
| Summaries only from the active entry | From the standby too, for no gap at a failover | A friend of both could make each answer in turn, and intersect their friends. The gap is the 5 s in which a dead link is noticed. |
| The entry tells the client the time, the work target and the network's rates | The endpoint reads its own relay | That is the channel by which a friend marked own queries. |
| A searcher has no hold and no forced offer | Keep them at the entry | They only served the imitation. The entry treats a client's query like any other. |

### No lifetime

Version 1 gave a query a random lifetime, so that it could not outlive the duplicate filters. A friend could send one with no
lifetime left: it reached one node, suppressed the real copy there, and showed what that node held. Against an entry it would show
what its clients hold. We first planned to bind the lifetime into the ID, but any value that the sender chooses can be chosen to
expire after one hop. So there is none. A flood ends because a body is accepted only within 2 s of its request, which also replaced
the detection of pauses: a hop takes 4 s at most, against the filter's 52 s.

The proof of work does need an expiry, and an epoch is a lifetime again: one at the edge of the window reaches only the nodes
whose clocks are late. So relays flood within 60 minutes, and summarize only within 30 to 45, drawn for each query. A fixed limit
would have identified the entry by the second at which its clock crosses it. Time is the median of the friends' clocks, because a
volunteer whose clock is a day off must not be cut off silently.

### Virtual hops

They now hide the entry, not the user. Their mean fell from 5.0 to 2.4 at a downloader, and from 7.5 to 3.6 at a source.

| 3,000 simulated nodes, placed copies, one seed | Median / slowest 5%, Mbit/s | Search median, s |
| --- | --- | --- |
| None | 12.6 / 5.2 | 1.3 |
| As shipped, with the holds of that day (a jitter of 30 ms) | 10.5 / 4.8 | 1.75 |

We tried 0 or 1 hop at the downloader, where the benchmark leaves room for naming the user. It gained 2%, and let a friend find
the entry of 78 to 87% of circuits instead of 46%, so it was not kept. [The benchmark](anonymity-benchmark.md) has the sweep.

## What it does not fix

The two parts share a line. A friend that loads it while fetching a file sees the fetch slow down. Only a fixed division of the
uplink would remove that, and it would halve every weak holder's rate and every relay's capacity even when the other part is idle.
[The threat model](../docs/internals/threat-model.md) has the measurements.

## Mistakes

- The simulator followed a hit by its last bytes. Once entries padded hits, half of all hits seemed to travel one hop, and eleven
  tests failed on a routing check. It now uses the first bytes of the body.
- A node could do the work for only about 50 queries a second. The test for weak relays searched at 150 a second, lost most of its
  queries, and so never reached the load at which a relay leaves. The budget is now five times as large.
