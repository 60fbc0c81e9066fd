# The figures of version 2

Real processes with version 2 of the protocol, against the targets of its time. [Performance](../../docs/internals/performance.md) has the current ones.
Rates are median / slowest 5% in Mbit/s. **Bold** figures miss their target, and a target in parentheses was set for 40,000 nodes.

## Copies and the shutdown

Each cell has 17839cf, then 4fc8f42, on three seeds.

| Figure | Target | `bench-copies`, 336 attempts | `bench-shutdown`, 375 attempts |
| --- | --- | --- | --- |
| Rate; in the shutdown, of the 258 fetches begun during it | with copies, 12 / 3 at 0.2 running | 13.8 / 4.1; 14.1 / 4.6 | 2.53 / 0; 2.31 / 0 |
| The worst seed's median | | 12.3; 13.8 | 2.36; 2.18 |
| Completed | | 92%; 90% | 67%; 65% |
| Stalled or failed; the rest are advancing | | none | 16%; 14% |
| Running per node | | level at 0.14; at 0.15 | rising to 0.29; to 0.33 |
| CPU, % of a core | | 4.1; 7.7 | 2.0; 3.2 |
| Recall, %; in the shutdown, during it and among the other users | in the shutdown, 95 | 99.7; 100 | **93.5**; 96.3, and **93.4** on its worst seed |
| Recall in the next 30 s, % | | | 90.5; 96.4 |
| Recall after those, % | normal | | 96.1; 100 |

    bench/compare.py run out 17839cf 4fc8f42 --seeds 1 2 3 --scenarios bench-copies bench-shutdown

The versions ran alternately on the same files, on a virtual machine with 32 cores. The two presets ran at the same time, and with 4fc8f42 used up to 88% of
its CPU, which may lower those rates. [The journal](../realistic-benchmark.md) has every run.

## Other workloads

These have one word for all broad searches and few fetches, and none has settled, so their rates are above the benchmark's.
One run of each, so a slowest 5% rests on about 15 fetches. These runs predate the later
[choice of circuits](../../docs/internals/protocol.md#several-routes), which adds 3 to 12% to a median in the simulator.

| What | Nodes | Preset | Target | Reached |
| --- | --- | --- | --- | --- |
| The evening with placed copies, if mirrors stay on and fiber nodes have two more fiber friends | 1,700 | `evening --mirrors-stay-online --extra-fiber-friends 2` | (12 / 4.5) | 20.7 / 6.64 |
| All online, no mirrors; three seeds | 1,000 | `peak` | (10 / 1.4) | 10.76 / **1.01** |
| Deposits, and no catalog | 1,000 | `peak --mirrors deposited` | (12 / 4) | 12.9 / 4.86 |
| Churn, placed copies: slowest 5%; completion with a reachable copy | 1,000 | `churn` | 1.5; 99.5% | 4.36; 100%, or 99.0% of all |
| The active entry is killed: downloads move again | 1,000 | `entry-failure` | 15 s | 9.1 s at most |
| 30% of the nodes fetch one recording of a priority shard: median | 1,000 | `flash-crowd` | 6 | **5.29** |
| The same from one 10 Mbit/s holder, if mirrors share their downloads | 500 | `flash-crowd` | 2 | 2.22 |
| A series of 300 on 1, 9 and 50 holders: recall | 1,000 | `series` | 100% | 100% each |
| Twice the searches, 30% of them broad: recall of the others; of the broad ones | 400 | `searches-only --load 2 --broad-share 0.3` | 99% | 99.98%; **98.8%** |
| The same at four times | 400 | `--load 4` | 90% | 99.99%; 91.5% |
| Searches jump to four times the peak: recall in the worst 10 s | 400 | `overload` | | 96.7% |
| All hits cross one 20 Mbit/s relay: recall in the worst of three runs | 200 | `bottleneck` | 99% | 99.96% |
| One flooder: others' recall; completion | 600 | `flooder` | 99%; 99% | 99.8%; 100% |
| Fast circuits beside a slow hop with 2,000 others: rate kept | | `slow-hop` | 90% | all: 23 s, against 28 s before the load |
| A relay with 2,000 circuits: breaks at a rotation; downloads that a restart fails | | `busy-relay` | 0; 0 | 0; 0 |
| The same: additional searches after the restart, in four runs | | `--count-queries` | 10% | 1.8 to 2.5%, and 9.9% on an overloaded machine |
| 7 idle hops, from the hit: 5 MB; 20 MB; 200 MB | | `idle-hops` | 3.4 s; 15.4; 17.9 | **3.6 s**; **15.2**; 17.9 |

## Method

The other workloads ran on several machines:

    vesna-testnet generate peak --nodes 1000 --duration-s 140 --measure-from-s 30 --fetch-load 2 --seed 1 --output peak.jsonl
    vesna-testnet shard peak.jsonl --mtu 60000 …            # on each machine; see testnet.md
    vesna-testnet merge peak.jsonl shard-*.jsonl.gz --output-directory 1
    vesna-testnet report 1 2 3

`--fetch-load 2` is twice the reference fetches per node, and `entry-failure` has three times. The searches alone run for 70 s.
`slow-hop`, `busy-relay` and `idle-hops` are unchanged. No run includes the [padding](../../docs/internals/deposits.md#padding) of deposits.
`bench/targets.py` runs the presets with 500 online nodes on one machine.

The binaries are built with `--profile dist`. The machines are virtual, with 8 cores and 32 GiB, and each ran up to 125 nodes. Leave the
CPU below about 70%: congestion control takes scheduling delays for queues. [The journal](version-2-at-peak.md) has the size
of that effect.
