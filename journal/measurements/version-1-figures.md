# What version 1 reached

The figures of protocol version 1, against the targets of its time. [Performance](../../docs/internals/performance.md) has the current ones.
Real processes ran on emulated home lines, with default settings.

## On 500 nodes

The figures are those of commit `5e96235`, and the baseline is [`da0f174`](baseline.md). A figure with a range
in parentheses pools five seeds, and the range is over the seeds. Others are single runs, or list each run. A dash means
not measured. **Bold** figures miss the target. Rows marked † were measured at `37a2b48`.

| What | Target | Reached | Baseline | Roofline |
| --- | --- | --- | --- | --- |
| Fetch rate, mixed lines, median of 753, Mbit/s | ≥ 4, then 8 | 8.62 (7.32–10.19) | 6.70 (5.58–8.74) | 6.80 |
| The same, slowest 5% | ≥ 1, then 2 | 1.29 (1.12–1.35) | 0.95 (0.77–1.51) | 0.47 |
| Fetch rate, slow lines, median of 93 | ≥ 1 | 2.01 (1.25–4.25) | 1.51 (1.15–2.85) | 3.17 |
| The same, slowest 5% | ≥ 0.2 | 0.38 (**0**–0.46) | 0.33 (0.26–0.46) | 0.39 |
| Completion, mixed / slow lines / churn | ≥ 99% | 594 of 595 / **33 of 34** / 124 of 124 | 562 of 563 / 27 of 27 / – | |
| Recall, mixed lines, % | ≥ 99 | 99.76 (99.21–100) | 99.52 (98.81–100) | |
| Recall, slow lines, % | ≥ 99 | **97.62** (95.28–99.96) | 95.54 (92.17–99.23) | |
| Search latency, mixed lines, median, s | ≤ 5 | 2.44 (2.38–2.54) | 3.08 (2.97–3.23) | |
| The same, p95 | ≤ 6, then 4 | 3.74 (3.63–3.88) | 4.14 (3.84–6.72) | |
| Search latency, slow lines, median, s | ≤ 5 | 4.33 (4.16–4.61) | 4.31 (4.15–4.48) | |
| The same, p95 | ≤ 6 | **6.51** (6.13–6.86) | 6.11 (5.76–6.44) | |
| Search upload, mean, Mbit/s | ≤ 1.3 | 1.28 | 1.31 | 0.83 |
| Search upload, largest share of an uplink | ≤ 50% | **54%** | 57% | |
| Twice the peak: recall; median, Mbit/s | ≥ 95%; ≥ 2 | 97.5%; 3.86 (at `ccef564`) | – | 5.62 |
| Four times the searches: recall during; 10–20 s after; largest RSS | normal within 30 s; bounded | 70–83%; 99%; 28 MB (at `ccef564`) | – | |
| One flooder: others' recall; largest RSS | ≥ 95%; bounded | 99.2%; 82 MB | – | |
| Fast circuits beside a slow hop with 2,000 others, rate kept † | ≥ 90% | 101% | 98% | |
| Key rotation at a relay with 2,000 circuits: breaks in the next 10 s † | 0 | 0 | 3,414 | |
| Restart of that relay: failed downloads; moving within 10 s † | 0; ≥ 95% | 0; 100% | 0; 70% | |
| The same: additional searches | ≤ 10% | – | – | |
| Crowd of 150 on one 10 Mbit/s holder, median, Mbit/s † | ≥ 1 | 1.61 | 0.00 after 90 s | 0.06 |
| 7 idle hops, 200 MB, Mbit/s † | ≥ 16 | 17.0, 17.4, 17.4 | 14.0 | 20 |
| The same, 20 MB † | ≥ 10 | 14.8, 14.0, 14.0 | 10.8 | 20 |
| The same, 5 MB, s † | ≤ 8 | 4.1, 4.1, 4.3 | 5.2 | 2 |
| CPU per node, searches only, % of a core | ≤ 1.5 | 1.49 | 1.29 | |
| CPU per node, peak | ≤ 4 | 2.16 (2.01–2.43); busiest node 6.5 | 2.26 (2.19–2.34) | |
| Peak RSS per node at peak, MB | ≤ 25 | 19.3 (19.2–19.4); largest **28.4** | 18.0 (17.5–19.3); largest 30.1 | |
| Relay, unshaped, Gbit/s per core † | ≥ 1.5 | 2.93 | 2.84 | |
| Library of 100,000 files: memory, indexing, restart | ≤ 100 MB; disk speed; ≤ 2 s | see Storage | | |

### Reading the table

- The scenarios fix the arrival of fetches, so faster fetches mean fewer at once: 0.175 per node at peak, against 0.208 for
  the baseline and 0.2 in the reference peak.
- The roofline of a fetch rate is the max-min fair rate, over ideal routes, of the fetches running at one moment. It
  over-represents slow fetches and leaves out copies made during the run, so the measured rate can exceed it.
- Each range on slow lines comes from 10 to 23 fetches a seed. The 0 is one fetch whose search found nothing.
- Recall is lost mostly at holders with weak uplinks, whose hits alone need more than half of the line. With 400 searches/s
  on 500 nodes, each holder answers 80 times as many as on 40,000. No holder is 7 hops away in these networks; the
  simulator measures that distance.
- The median fetch at peak spends 2.7 s searching, 1.1 s until its first chunk and 2.2 s ramping up, then runs at 12.1 Mbit/s.
  Files with one holder get a median of 4.86 Mbit/s, and their slowest 5% get 0.61.
- Under churn the median is 9.09 Mbit/s, but the slowest 5% get 0.15, and 3 of 154 fetches were stalled at the end.
- The rows marked † need spare CPU. On a saturated machine, `5e96235` gave the crowd 0.94 Mbit/s and the 200 MB file 15.9 to
  16.3, and the busy relay's circuits broke throughout the run, 68 of them in the 10 s after the rotation.

Hardware: a virtual machine with 32 AMD EPYC cores. At peak the two builds alternated, and the machine was saturated during
the baseline's seeds 4 and 5. On seeds 1 to 3, the medians are 7.80, 10.19 and 9.09 Mbit/s against 6.14, 8.74 and 7.50.

### Violations of the promises

| Scenario | Figures | Violated |
| --- | --- | --- |
| `faults`, 500 nodes, seeds 2 to 5 | recall 99.4 to 99.8%; 786 files delivered; 0.10 to 0.12 active downloads per node | none |
| The same, seed 1 | recall 98.95%: one holder's hits need more than half of its 1 Mbit/s uplink | `Recall` |
| The same, seed 6 with `--fetch-load 2` | recall 99.4%; 359 files delivered; 0.30 active downloads per node | none |
| `churn`, 500 nodes, 150 s | recall 98.5%; half of the misses are that same holder's | `Recall` |
| `line-faults` | every report in time, the slowest after 11.7 s | none |
| `route-age` | routes of 7 hops work 599 s after their search, through rotations and restarts | none |
| `busy-relay` | no break at the rotation; 99.9% of 1,997 downloads advance within 10 s of the restart | none |
| `slow-hop` | Fast circuits keep 100% of their rate. Behind the hop, recall is 41% and 457 of 2,000 fetches find nothing. 3 starved circuits report `timeout`, and 12,602 `congested`. | `Recall`, `NoFailure`, `ValidRoutes` |
| `overload`, 200 nodes, 150 s | recall 77% around the overload, and 100% from 30 s after it; 1 starved circuit reports `timeout` | `ValidRoutes` |
| `flooder`, 200 nodes, 150 s | The others' recall is 100%. The flooder's node accepts about 410 searches a second, and uses 87 MB for them. | `BoundedNodes` |

## Up to 40,000 real nodes

Every figure here is from a real run with one process per node, on emulated lines; none is
simulated. Each is **one run of 120 s, with one seed**, so differences of a few percent mean nothing.

### Against network size

![Fetch rate, missed files, latency, route length, CPU, memory, upload and load against network size](version-1-scale.png)

| Nodes | 500 | 2,000 | 10,000 | 40,000 |
| --- | --- | --- | --- | --- |
| Fetch rate, median / slowest 5%, Mbit/s | 7.02 / 1.16 | 7.24 / 1.35 | 5.81 / 1.42 | 4.02 / 1.15 |
| The same, files with one holder | 5.41 / 0.27 | 4.67 / 0.65 | 4.14 / 0.57 | 2.84 / 0.57 |
| Roofline of the running fetches, median / slowest 5% | 6.8 / 0.32 | 8.2 / 0.39 | 12.1 / 0.47 | 11.0 / 0.52 |
| Fetches completed / failed / still running | 136 / 0 / 28 | 496 / 0 / 124 | 1,899 / 0 / 628 | 5,716 / 0 / 3,336 |
| Recall, % | 99.18 | 100 | 100 | 99.93 |
| Recall at exactly 7 hops | no case | 2 of 2 | 1,861 of 1,861 | 10,577 of 10,587 |
| Search latency, median / p95, s | 2.51 / 3.88 | 2.61 / 3.94 | 2.95 / 4.29 | 3.32 / 4.66 |
| Bytes relayed per byte fetched | 4.5 | 5.2 | 6.8 | 8.3 |
| CPU per node, % of a core | 2.83 | 2.66 | 2.59 | 2.53 |
| Peak memory per node, mean / max, MB | 19.7 / 27.3 | 19.3 / 33.0 | 19.5 / 34.4 | 20.4 / 36.0 |
| Upload per node, mean, Mbit/s | 8.9 | 9.2 | 9.8 | 9.1 |
| `--fetch-load`; running fetches per node | 1.7; 0.23 | 1.5; 0.20 | 1.3; 0.20 | 1.1; 0.22 |
| Machines; their CPU use, mean / busiest, % | 4; 57 / 68 | 13; 71 / 80 | 64; 73 / 88 | 232; 79 / 90 |
| Violations that `vesna-checker` found | 0 | 0 | 0 | 5 |

Nobody can observe a route's length. Bytes relayed per byte fetched is the mean number of relays on a route, overstated by
headers, hits and dropped cells.

Commit `b2136c0`, on virtual machines of 8 AMD EPYC cores and 32 GiB, whose speed varies by up to a factor of 2. Files were
in RAM, and downloads were shared again. The nodes' packets fit a 1,500-byte MTU; between machines they travelled
bundled in larger datagrams.

    vesna-testnet generate peak --nodes 40000 --duration-s 120 --fetch-load 1.1 --output peak.jsonl
    nice vesna-testnet shard peak.jsonl --mtu 60000 …    # on each machine; see testnet.md
    vesna-testnet merge peak.jsonl shard-*.jsonl.gz --output-directory 40000
    bench/plot_scale.py 500 2000 10000 40000 --output docs/scale.png

### What falls short

- **The median falls with size,** while the roofline does not. Routes have nearly twice the relays at 40,000 nodes as at
  500, and they are longer than the shortest paths. The machines were also busier, and the two causes are not separated.
- **The slowest fetches** have one holder, on ADSL. The eight slowest at 40,000 nodes ran at 0.09 to 0.14 Mbit/s.
- **Recall falls during a run** of 40,000 nodes, to 99.7% in the last 10 s measured, and had not levelled off. At 30,000
  nodes, the misses were rare files whose query also matches the most popular file, which keeps gaining holders. The
  measured commit opened 512 hits for a query. The limit is 4,096, which [only the simulator has tested](../search-overload.md).
- At 500 nodes, every missed file was on one node, which answers for 1,319 files on a 1 Mbit/s uplink.
- The five violations are circuits that broke with `timeout` although no fault was injected. Their fetches did not fail.
- The busiest nodes use more than the 25 MB that is the target.

### Faults under peak load

2,000 nodes on 16 machines with a 1,500-byte MTU. The rates are those of all running fetches, in the worst 10 s of each
fault. They are lower than fetch rates, because slow fetches run longer; before any fault they were 6.2 / 0.56.

| Fault | Median / slowest 5%, Mbit/s | Lowest recall, % | Failed fetches |
| --- | --- | --- | --- |
| One machine, 125 nodes, loses power for 16 s | 5.0 / 0 | 95.5 | 0 |
| A quarter of the machines is partitioned for 25 s | 1.9 / 0 | 68 | 9, whose three searches all fell in the partition |
| 100 ms more round trip and 2% loss between machines, for 25 s | 2.5 / 0.12 | 100 | 0 |
| Half of the clocks step by ±3 hours | 3.1 / 0.10 | 100 | 0 |
| Every node is restarted within 80 s (`rolling-restart`) | 2.7 / 0.14 | 89 | 0 |

Recall was 100% again within 10 s of each fault, and every delivered file had the right hash. The first four are one run
of 200 s at commit `9b921d9` (`--seed 2 --fetch-load 1.1`), and the last is at `3ec6d9f` (150 s, `--fetch-load 1.3`). The
checker found two problems in them:

- The power loss erased all progress of the 23 running downloads. Downloads are now flushed every 5 s. On 500 nodes at
  `b2136c0`, all 20 downloads that had verified data resumed after a power loss, and none lost more than about 3 s of it.
- During the rolling restart, it measured a recall of 95.9% and one stalled fetch. That run has not been repeated.

Search overload, on 2,000 nodes and 13 machines at `b2136c0`, with `--fetch-load 1.3`:

| Preset | Result |
| --- | --- |
| `overload`: 1,600 searches/s for 30 s | Recall 74% and a median of 0.4 Mbit/s at the worst; recall 100% within 10 s afterwards. One fetch found no result, and 23 breaks were timeouts. The machines reached 100% CPU. |
| `flooder`: one node adds 1,200 searches/s | The others' recall stayed 100%. The flooding node, which runs at most 4,096 searches at once, refused two thirds of them, and itself grew to 117 MB. |

### At ten times the size

On paper, for 400,000 nodes, 4,000 searches a second and 80,000 downloads:

| Resource | At 40,000 | At 400,000 | Verdict |
| --- | --- | --- | --- |
| One body of each query per node | 0.83 Mbit/s | 8.3 Mbit/s | **The first limit.** That is more than half of the uplink on 48% of the lines. The overload above already loses a quarter of the results at 1,600 a second. |
| Duplicate filter, 262,144 entries for 56 s | 11% full, with locators | 85% full without them | Full buckets refuse queries. A larger filter costs 4 bytes an entry. |
| Relays per route | about 8 | about 10.5, at 2.4 more per tenfold | Near the 12 hops that every route has room for; the longest routes may overflow. |
| Bulk traffic per node | 9 Mbit/s with searches | about 30% more, from longer routes | It competes with the larger flood. |
| Hits for a popular file | hundreds | more, as holders grow | They crowd out rare files that match the same query. |

Relays keep no state, so memory sets no limit. What does is that every node sees every query: the design's capacity is
searches a second, whatever the number of nodes. Ten times the searches would need a flood that reaches only a part of the
network, or weak nodes that leave it.

## In the simulator

Simulated figures of commits 2212739 and b1dabcc, seed 1, with 400 searches/s and no fetches unless stated. Upload counts the IP
bytes of batches and hits.

| Scenario | Nodes | Recall | Latency, median / p95 | Mean upload | Most of any uplink | Hops, mean |
| --- | --- | --- | --- | --- | --- | --- |
| Mixed lines | 500 | 98.9% of 7,670 | 2.6 / 3.8 s | 1.31 Mbit/s | 49% | 4.8 |
| Mixed lines | 2,000 | 100% of 5,653 | 2.8 / 4.0 s | 1.20 Mbit/s | 45% | 5.6 |
| Mixed lines | 40,000 | 100% of 3,579; of 891 at 7 hops | 3.4 / 4.7 s | 1.15 Mbit/s | 48% | 7.1 |
| Slow lines | 500 | 96.4% of 6,740 | 4.1 / 6.3 s | 1.24 Mbit/s | 49% | 4.9 |
| Slow lines | 10,000 | 99.7% of 3,631; 99.1% of 113 at 7 hops | 5.2 / 7.1 s | 1.08 Mbit/s | 48% | 6.7 |
| 800 searches/s | 2,000 | 99.96% of 11,292 | 2.8 / 4.1 s | 2.29 Mbit/s | 50% | 5.6 |
| 1,600 searches/s for 15 s | 2,000 | 78% during it, 99% in the next 10 s | 2.8 / 4.3 s | 2.08 Mbit/s | 46% | 5.7 |
| One node adds 1,200 searches/s for 10 s | 2,000 | 100% of 18,744 | 2.8 / 4.0 s | 1.30 Mbit/s | 45% | 5.6 |

In a small network, few holders answer all the searches, and the hits of some need more than half
of their uplink. That is what 500 nodes miss. On slow lines, the latency is above the target of
5 / 6 s.

```sh
vesna-testnet generate searches-only --nodes 40000 --duration-s 18 --measure-from-s 4 -o s.jsonl
vesna-sim run s.jsonl --set filter_bucket_count=2048
```

That run takes 2,600 CPU seconds of an AMD EPYC and 32 GB. The smaller filter saves memory, and
holds the queries of such a short run. The other rows use the presets `slow-lines`, `overload` and
`flooder` with `--fetch-load 0`, and `searches-only` with `--load 2`.

### The reference peak on 40,000 nodes

```sh
vesna-testnet generate peak --nodes 40000 --duration-s 60 --measure-from-s 20 -o peak.jsonl
vesna-sim run peak.jsonl --set filter_bucket_count=4096
```

Simulated at commit e05af93, seed 1, in 477 s on 32 cores of an AMD EPYC, with 0.19 active downloads
per node.

| Figure | Value | Target |
| --- | --- | --- |
| Fetch rate, median / slowest 5% of 2,385 | 3.67 / 0.88 Mbit/s | 4 / 1 |
| The same after ramp-up | 5.40 / 1.31 Mbit/s | |
| Roofline | 12.05 / 0.84 Mbit/s | |
| Failed fetches | 0 | |
| Recall; at exactly 7 hops | 99.92% of 14,460; 99.94% of 3,632 | 99% |
| Search latency, median / p95 | 3.3 / 4.7 s | 5 / 6 |
| Search upload, mean; most of any uplink | 1.27 Mbit/s; 45% | 1.3; 50% |
| Hops of a data cell, mean | 8.1 | |

The fetch rate misses its target in this run. Two thirds of the fetches were still running at 60 s,
so their search and ramp-up weigh more than they would in a longer one.

## On one line of 7 hops

At commit `bddd226`, as median (minimum–maximum).

### Home links

Each link has 20 Mbit/s, a round trip of 49.5 ms and 0.5% loss each way.

    cargo build --release -p vesna
    sudo bench/line.py --run-count 1        # three times: each run is a new network

| File | System | Runs | Time, s | Rate, Mbit/s | CPU s per relayed GB | RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 5 MB | Vesna | 3 | 4.3 (3.9–4.7) | **9.3** (8.5–10.2) | **17** (17–18) | 13 |
| | Tor | 5 | 13.5 (11.5–21.2) | 3.0 (1.9–3.5) | 126 (109–147) | 76 |
| 20 MB | Vesna | 3 | 11.1 (11.0–11.3) | **14.4** (14.1–14.5) | **14.5** (14.3–14.5) | 13 |
| | Tor | 4 | 42 (37–45) | 3.8 (3.6–4.4) | 95 (92–98) | 79 |
| 200 MB | Vesna | 3 | 92.6 (92.4–93.7) | **17.3** (17.1–17.3) | **14.4** (14.3–14.4) | 13 |
| | Tor | 3 | 527 (505–562) | 3.0 (2.8–3.2) | 123 (123–123) | 101 |

Vesna is 3.1 to 5.7 times as fast, with 6.5 to 8.5 times less CPU time at a relay. The search before the download took 4.9 s
(4.0–7.6). Tor's 20 MB row ran at the same time as Vesna's rows; its other two ran earlier on the same machine.

A relay sends 1.11 IP bytes for each byte of the file, so these links allow at most 18.0 Mbit/s.

### Unshaped links

    sudo bench/line.py --links unshaped

| File | System | Runs | Rate, Mbit/s | CPU s per relayed GB | RSS, MB |
| --- | --- | --- | --- | --- | --- |
| 5 MB | Vesna | 3 | 17 (16–19) | 8 (6–10) | 16 |
| 20 MB | Vesna | 3 | 30 (24–37) | 6 (5–6) | 16 |
| 200 MB | Vesna | 3 | 114 (88–152) | **4.7** (3.9–5.0) | 18 |
| | Tor | 3 | 33 (30–38) | 41 (35–43) | 111 |
| | Tor with `Schedulers Vanilla` | 5 | **228** (148–286) | 24 (23–26) | 101 |

Tor with its scheduler changed is twice as fast as Vesna here. Vesna's virtual hops make the round trip more than a second even
on a local network, and a download spends its first round trips opening its window. One download of 2 GB reached 194 Mbit/s.
4.7 s per GB is 1.7 Gbit/s of relaying per core.

### The test network's emulation

The test network emulates lines inside each process. Its `idle-hops` scenario, with `delay_ms` 12.3 and `buffer_ms`
56 to match the links above, ran three times beside the home-link runs:

| File | Kernel and `wirefilter`, Mbit/s | `vesna-testnet`, Mbit/s | Difference of the medians |
| --- | --- | --- | --- |
| 5 MB | 9.3 (8.5–10.2) | 9.3 (7.4–10.2) | 1% |
| 20 MB | 14.4 (14.1–14.5) | 14.4 (13.4–15.6) | 0% |
| 200 MB | 17.3 (17.1–17.3) | 17.5 (17.3–17.5) | 1% |
