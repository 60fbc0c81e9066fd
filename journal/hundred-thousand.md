# 100,000 nodes and the evening of 40,000, in the simulator

## Problem

A query cost the simulator 16 µs at each node, so one second of 100,000 nodes at 1,000 searches a second took 27 core-minutes. About 1,000 core-minutes and 70 GB were available.
Memory was the harder limit: by calculation, the queued queries, the duplicate filters and the chunks in transit each take 30 to 60 GB at that size.

[`hundred-thousand.patch`](hundred-thousand.patch) has everything below. It applies to 09b72b91, and removes the protocol's cryptography, so it must never be merged.
It runs no faults, mirrors or deposits. The one later change of the protocol, c8959d03, delays some locators, and is not in these figures.

    git worktree add ../hollow 09b72b91 && git -C ../hollow apply "$PWD/journal/hundred-thousand.patch"
    cd ../hollow && cargo build --release -p vesna-sim
    target/release/vesna-sim run SCENARIO --output-directory out [--model-flood --sample-hits]

A file `out/stop` ends a run after the current second.

## The same history for less

The profile was taken on half of 6,000 nodes, for 14 s with set-up. The machine had a load of 20 to 200 on 32 cores, so CPU times vary by about a fifth.

| Step | Its share of the profile | Core-seconds | GB |
| --- | --- | --- | --- |
| The simulator as it is | | 350 | 8.6 |
| Hits without HPKE | 21% | | |
| The filter and the pool's index as arrays, by a number that each query has in the process; one copy of each query's body | 7% | | |
| For each query, a precomputed set of the nodes that match | 5% | | |
| Relays' route layers in the clear. The ends keep theirs, so a path that is too long still loses its hit. | 4% | | |
| Data cells without their chunks, but with their length | Mostly memory | | |
| **All of these** | | **171** | **2.4** |

The history is identical, byte for byte, to that of 09b72b91 with one line changed: the filter of hits must identify a query by its label, since routes are in the clear.
That comparison needs `VESNA_TRUE_HASHES=1`; the large runs derive a file's hash from its first 32 bytes. With the modelled flood, prefetching each node's state and skipping idle queues then gained 8%,
and profile-guided optimization 7%, again with identical histories.

## Two stand-ins

**`--model-flood`** replaces the relays' batches by one shortest-path search for each query, over the relays' current holds, their ticks and phases, the links' delays and losses, and second requests.
Only the entries of the matching holders get the query. Summaries, hits, circuits and data are the protocol's own. The searches' trees give each line its load, and feed the meters by which a weak relay
leaves the flood. A relay over its budget holds queries longer and never drops one, **so the model cannot show recall that is lost in the flood.**

**`--sample-hits`** lets one broad query in eight reach all of its holders, and the others at most 64 entries. Each line carries the omitted hits as load, estimated from those that it sent.

Three constants for the bytes of offers and summaries come from the first profile's traffic. Nothing was fitted to the comparisons below. Rates are median / slowest 5% in Mbit/s.

| Scenario | Figure | Real flood | Both stand-ins |
| --- | --- | --- | --- |
| 2,000 nodes at 1,000 searches a second, 70 s | Rate of 365 fetches | 14.79 / 6.37 | 13.97 / 6.18 |
| | Of about 360 from the warm-up | 12.30 / 5.13 | 12.12 / 4.97 |
| | Search latency, median / p95, s | 1.09 / 1.69 | 1.05 / 1.66 |
| | Search upload, Mbit/s; relays in the flood | 2.33; 1,441 | 2.38; 1,419 |
| The evening of 40,000, its first 48 s | Rate of the 668 fetches of 20 to 38 s | 3.60 / 0.88 | 3.62 / 0.82 |
| | Of 3,496 earlier ones | 4.19 / 0.68 | 4.08 / 0.71 |
| | Their search, median / p95, s | 3.13 / 4.70 | 2.94 / 4.55 |
| | Search upload, Mbit/s (the real flood's is that of the whole run) | 0.81 | 0.69 |

So medians are up to 6% low, and searches up to 6% fast.

## The runs

All have seed 1, and `--sparse 64`.

| Run | `generate` | Flood | Length; measured fetches begin, s | Core-minutes; GB |
| --- | --- | --- | --- | --- |
| Evening | `bench-evening --nodes 40000 --mirrors placed --steady-rate-mbit 3 --measure-from-s 40 --duration-s 140` | Real | 140; 40 to 120 | 180; 18 |
| Mirrors on | The same with `--steady-rate-mbit 6.5 --fetch-load 0.52` | Stand-ins | 140; 40 to 120 | 69; 10 |
| 100,000 | `bench-copies --nodes 100000 --load 2.5 --measure-from-s 30 --duration-s 70` | Stand-ins | Stopped at 60; 30 to 40 | 232; 36 |
| Its baseline | The same with `--nodes 40000`, and without `--load` | Stand-ins | The same | 85; 13 |
| Its evening | `bench-evening --nodes 100000 --load 2.5 --mirrors placed --steady-rate-mbit 3 --measure-from-s 30 --duration-s 80` | Stand-ins | The same | 89; 23 |
| Its evening | The same | Real | **No result:** it reached its limit of 48 GiB after 10 s | 44; 50 |

`--mirrors-stay-online` keeps all mirrors on. For half of them, every second one of the 4,531 that it adds was made online in the scenario file, so three quarters of the mirrors are online.

[Scale](../docs/internals/scale.md#in-the-simulator) has the results.

The baseline's 10.1 / 5.17 is close to the 10.6 / 5.1 of [real processes](relay-outage.md), whose load and length differ a little.

## What limits growth

| | 40,000 | 100,000 | The evening of 40,000 | The evening of 100,000 |
| --- | --- | --- | --- | --- |
| Rate of the fetches of 30 to 40 s, at 60 s | 10.12 / 5.17 | 8.20 / 4.85 | 4.56 / 1.57 | 3.07 / 0.95 |
| Links that a data cell crosses, mean | 9.2 | 10.3 | 12.2 | 13.6 |
| Upload of a mean node, Mbit/s: data; searches | 17.8; 0.8 | 17.4; 1.6 | 9.6; 0.8 | 8.8; 2.0 |
| Gbit/s: requested by new fetches; stored | 73; 69 | 189; 150 | 15; 14 | 32; 29 |

Below its first row, the evening of 40,000 has the means of its whole run. Requests are those of 20 to 70 s.

- **Route length limits the rate at peak.** A node sends as much data at either size, but each byte crosses 12% more links, and 13% less is delivered for each node. That is a fifth less than the new fetches
  request, so the running count rises, and a longer run would miss the 90% by more. The report calls the count level, because its thirds differ by only 8%.
- **In the evening, searches take the weak relays' lines too.** At 1,000 a second they take 0.9 Mbit/s of a mean mobile line, from 0.44, and up to 78% of an uplink. The run does not separate that from the longer routes.
  It alone had broken circuits: 49 at downloaders, of which 47 were `congested`.
- **The room for 20 relays is used up in the evening of 100,000.** 3.3% of the hits that arrive have crossed more, and 0.52% are lost by it. [Idle lines](route-length.md) had 0.1% and 0.005%, so the holds of busy relays add much.
  Copies hide the loss, and recall is 99.96%. A file with one holder would be at about the target of 99.5% for one query; that was not run.
- **The duplicate filter** was replaced in these runs, so its fill is calculated: 1,120 queries a second, with locators and pages, for 56 s are 63,000 of about 280,000.

## Wrong guesses

- **That the flood was nearly all of the cost.** With the flood modelled, the run of 3,000 nodes still took 60% of its time. Cells cost about 10 µs a hop, and at 1,000 searches a second, hits cross twice as many links as data.
- **That a load could stand in for the background queries alone.** At 100,000 nodes, 550 of the 1,000 searches belong to fetches, which need their routes.
- **That cache misses were the rest.** Prefetching gained under a tenth. No function then had over 6% of the profile.
- **That the evening of 100,000 would fit with the real flood.** It took over 1 MB for each online node. So no run has the real flood at that size and rate.
- **That 14 threads give 14 cores.** Each window of 6 ms waits for its slowest thread. Beside other work, they used 5 to 10.

The first run of 100,000 was killed by accident at 37 s, with two smaller ones. They left no results, and were repeated.
