# The traffic of searches, against its targets

Simulated, one run each, with X25519 replaced by a stub to save CPU time. Rates are a node's mean upload in Mbit/s. No figure is from real processes.

| What | Target | Before | Now |
| --- | --- | --- | --- |
| Flood and hits: `evening --nodes 1600 --mirrors placed --seed 2`, the target's workload | 0.9 | 1.96 | **0.91** |
| A month of that | 300 GB | 635 | 294 |
| The same without mirrors | | | 0.79 |
| `bench-evening --mirrors placed --seed 2`, which has broad queries of every breadth | 0.9 | 2.84 | **1.15,** or 373 GB |
| The mean ADSL line on the first workload, % | 10 | 17 | about 10: 0.16 Mbit/s |
| The fullest line: with mirrors; without, % | 50 | 76; 74 | **69; 55** |
| Recall at 4,000 searches/s: `searches-only --nodes 200 --seed 3 --load 10`, % | 95 | 65 | 99.5 |

*Before* is from the research on 4fc8f42, except for `bench-evening`, which is 0642c283. [Short routes](../short-routes.md) alone brought that to 1.43, and
the changes to pages and lists did the rest.

## The flood is near its roofline

It takes 0.36, and the client links 0.06. One copy of each query is 0.27, the offers 0.04, and the rest is the headers of a packet for each link and tick.
Only a query without a key would be much shorter, and a relay could then read the hits.

## Hits are the bottleneck

On `bench-evening` without fetches, 400 searches a second cause 14,900 hits, which cross 8 links each:

| Queries | Share of the queries, % | Share of the hits on links, % |
| --- | --- | --- |
| Over 256 hits, of about 550 files | 4 | 46 |
| 17 to 256 hits, of 3 to 7 files: copies at mirrors | 50 | 48 |
| Up to 16 hits | 46 | 6 |

A relay has lowered only 35% of them to a redundant class, since paths join late.

| Attempt | Search traffic | Why it was not kept |
| --- | --- | --- |
| Redundant hits get 1% of an uplink instead of 8% | 1.07 to 0.94 | It saves bytes mostly on lines that have them to spare. A download chooses its route among those hits, and that cost was not measured. A forger fills the class eight times sooner. |

Only the holders could save more: a mirror would have to answer with a probability, and so know how many copies are online.

The fullest line is presumably that of a large holder on ADSL, as on `peak --nodes 200 --seed 1`: its own hits may take most of it, since nobody else
can answer for its files. A limit of 50% would lose those results.

## Recall at 4,000 searches a second

With short queries and hits it was 76%. Three holders had 84% of the missed files with one copy: each sealed at most 500 hits a second. That limit is now 2,500.
