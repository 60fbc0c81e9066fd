# From 200 to 40,000 processes

## Problem

Small networks have short paths, and hide failures that need many holders or many machines. Machine time is scarce: a
network of 40,000 takes about 1,900 cores. Each step was therefore sized from the CPU use of the one before.

## Steps

One run each, of the `peak` preset with seed 1. Rates are the median and the slowest 5%, in Mbit/s.

| Commit | Nodes | Nodes per 8 cores | Machine CPU | Running per node | Rate | What it showed |
| --- | --- | --- | --- | --- | --- | --- |
| `da0f174` | 200 | one shared machine | | 0.12 | 6.43 / 0.78 | The generator's load is too light for a network this fast. |
| `3ec6d9f` | 2,000 | 125 | 61% | 0.17 | 7.35 / 1.13 | A sole holder answered `source_busy` to a second downloader for 45 s. |
| `45b16fd` | 10,000 | 156 | 75% | 0.26 | 3.96 / 0.94 | Far below a roofline of 12. |
| `45b16fd` | 10,000 | 156 | 71% | 0.22 | 4.80 / 1.03 | The same with bundled datagrams: a fifth of the rate depended on the network between machines. |
| `feaad88` | 40,000 | 208 | 76% | 0.09 | 5.63 / 1.55 | Half the downloads, because no more machines were available. Recall 100.00%. |
| `feaad88` | 30,000 | 156 | 72% | 0.21 | 4.30 / 1.16 | Recall fell to 99.0% as the run went on. |
| `b2136c0` | 40,000 | 172 | 79% | 0.22 | 4.02 / 1.15 | The full peak. |
| `b2136c0` | 10,000 | 156 | 73% | 0.20 | 5.81 / 1.42 | The third scenario again, after every fix. |

The gain from 4.80 to 5.81 is that of many commits together, among them tolerance of delay spikes in the link layer,
shorter holds at strong relays, the emulator's [deduction of transit time](../line-emulation.md), and running the nodes at a
lower priority than the machines' network software. It was not split.

## Wrong guesses

- **The duplicate filter.** At 30,000 nodes recall was 100% for a minute and then fell, and the filter holds a minute of
  queries. But of 168 searches with a miss, none missed all of several expected files, and 163 missed the same one. It shares its
  query with the most popular file, which began with 153 holders and gained one with each download. So the hits of that
  file probably crowd out the rare one. No network below 30,000 showed this in two minutes. It was not fixed in these runs.
- **Loss between machines** was the first suspect for the slow run of 10,000. Bytes received ÷ sent was 0.9973, against
  0.9983 on one machine.
- **SIGKILL does not test a power loss.** Downloads that survived every kill lost all of their up to 29 MB in a real power
  loss, because nothing had flushed them. With a flush every 5 s, the most lost was about 3 s of data.

## Sharding

- A shard does not know the hash of a large file that only other machines hold, and hashing them all is 650 GB at 40,000
  nodes. Shards record hits by hash and list the hashes of their own large files; the merge hashes the 3 million tiny ones.
- Each machine generates the whole scenario, 427 MB in about 9 s with 730 MB of memory, instead of receiving a copy of
  it. Set-up then took at most 20 s, and the nodes were ready 24 s later.
- Disks of 250 MB/s would have needed 30 s more for set-up and would have delayed downloads, so files were kept in RAM.
  That also left room to keep downloads. Deleting them ends re-sharing, and would have hidden the fall in recall.
- The 232 shards of the full run came to 28 MB compressed.

## Fitting 8,000 downloads on 254 machines

With placed copies and 190 arrivals a second, the fullest machine needed 42.5 GB of shares, against a mean of 28. The steady start raises
the mean to 40, so balancing alone could not fit 24 GB of disk. It brought the fullest machine from 1.5 to 1.13 times the mean, and
`--sparse 4` then to 11.4 GB. Files of only zeros were rejected, because a chunk that a download never wrote would go unnoticed.

On 8 cores of a busy machine, with the files in RAM, one shard was generated, read and written in 16 s, and indexed in 9 s. Over half of
the indexing was the tag reader's search for MPEG frames. The harness took 2% of a core at one shard's load, so it was left alone.

## The searches that a busy relay's restart adds

`busy-relay` with `--count-queries`, from the kill until 30 s after the return, against 400 searches a second:

| Machine CPU | Added queries | Mean | Busiest 10 s |
| --- | --- | --- | --- |
| 81% | 245 | 1.8% | 5.1% |
| 82% | 357 | 2.5% | 7.5% |
| 80% | 293 | 2.1% | 6.6% |
| 100%, with a load of about 90 on 32 cores | 1,384 | 9.9% | 15.6% |

In the last run, circuits broke as `congested` 8,000 times, and the 30 s before the kill already had 22% added.

## A power loss 32 s after the start

On 2,000 nodes at a 1,500-byte MTU, none of the 100 nodes on the machine came back: the harness had not flushed their settings. It now flushes
its set-up, and the run must be repeated. An earlier attempt, of which only 4 of 20 shards were collected, did resume. Three downloads
there lost 2 to 20 MB, which `MonotonicProgress` reports because the outage is recorded as a `kill`.

Removing a shard's files from a virtual disk took up to two minutes, which made the next run late. Keep them in RAM between runs.

## Outages on one machine

`bench/outages.py` runs 300 nodes at peak in four shards. One shard's data is on ext4, which is shut down without a flush of its journal
when that shard is killed. The partition cuts every link between a connected quarter of the nodes and the others. One run each, with the
machine 74 to 91% busy:

| Outage at 32 s | Build | Result |
| --- | --- | --- |
| Power loss for 16 s | fb2d487 | 18 downloads lost reported bytes. One node exceeded its memory by 0.04 MB. `CompleteHistory` lacked 1,682 operations. |
| The same | 28b1a58, before its last rebase | No violation. All 75 nodes returned, and their 20 running downloads lost nothing. |
| Partition for 25 s | the same | No violation, and no failed fetch. Recall of the reachable files was 99.95%. |

No run with a power loss could have passed before: a resumed shard skipped the operations that were due during its outage. It now records
them as issued and failed, like those of any killed node, and the checker is unchanged. The test is
`resumed_shard_records_the_operations_of_its_outage_as_failed`. A killed shard loses up to 1 s of its own records, so a loss of only that
much progress would go unnoticed.

## Memory in `busy-relay`

The hub in front of the sources used 61.6 MB in one run of 28b1a58, against the checker's 50. On fb2d487 under heaptrack it used 70 MB, and
22.6 MB of its heap were packets in the emulated downlink of 1 Gbit/s, which count as the node's. A real modem holds those, so this is
probably no fault of the node. The limit and the accounting are unchanged, and the scenario violates `BoundedNodes`.

The first run had 9 breaks as `congested`, with the machine 75% busy. The second had 3,919, with its hub slowed by the profiler. That
supports a lack of CPU as the cause of the 8,000 above, but the builds differed too.
