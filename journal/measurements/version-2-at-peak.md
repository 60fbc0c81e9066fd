# Version 2 against version 1, on real processes

The figures are in `docs/internals/performance.md` as of `12702c6`. Its peak is commit `f7ec12f` against `17839cf`, and so are most
of its other rows. `churn`, `faults`, `rolling-restart`, the single runs with placed copies and the scenarios with one relay are
`e96816b`, which withholds a requested query until it is flooded. That commit repeated the peak's first seed at 10.89 / 1.54 Mbit/s,
against 10.62 / 1.53. The two versions ran on different sets of like machines, a quarter of an hour apart, and not alternately.

## Faults

An entry is a new single point of failure, so these had to be no worse than before. 1,000 nodes, 120 s, `--fetch-load 1.5`, one seed.
Version 1 ran on 8 machines and version 2 on 9, so the rates favour version 2.

| Scenario | Version | Recall of reachable files; of all, % | Completion, % | Median / slowest 5%, Mbit/s |
| --- | --- | --- | --- | --- |
| `churn` | 1 | 99.31; 96.12 | 98.03 | 7.47 / 0.65 |
| | 2 | 99.32; 96.52 | 98.45 | 9.61 / 1.25 |
| `faults` | 1 | 99.51; 98.26 | 97.33 | 7.36 / 0.61 |
| | 2 | 99.61; 98.61 | 98.15 | 10.08 / 0.98 |
| `rolling-restart` | 1 | 92.52; 84.13 | not recorded | 6.47 / 0.86 |
| | 2, without draining | 94.34; 88.04 | 100 | 7.06 / 1.14 |
| | 2 | 99.62; 98.16 | 100 | 8.59 / 1.13 |

A relay that stops takes with it the hits of every query that it has flooded in the last two seconds. Draining for 2.5 s before a
planned stop gained five points of recall. Nothing does the same for a kill.

## Three measurements that misled

| Observation | Cause |
| --- | --- |
| Changes that gained 12% in the simulator gained nothing on 2,000 real nodes with placed copies: 8.82 / 3.60. | Several machines were above 85% CPU, and the delay of the scheduler looks like a queue on the line. The same scenario on twice the machines gave 13.79 / 4.85. |
| A crowd's median was 0.00. | The run lasted 120 s. A crowd is served in generations, and most of it gets its first byte after a minute. With 200 s, and fast uplinks served first, it is 2.29. |
| Breaks were not reported, and a failover took 34 s. | The checker took a restarted downloader's stored progress for a live circuit. The slow user had lost both entries. |

## What did not improve

The slowest 5% of the files with one holder went from 0.62 to 0.54 Mbit/s. Weak sources now serve the download with the least
remaining first, which lowered that figure by a third in the simulator and raised their median by 12%. It is the first thing to
measure again for networks without mirrors.

On 100 real nodes at peak, a series of 300 episodes and 196 MB on nine holders took 125 s from a script and 143 s in the page. In two
other networks, about 270 episodes arrived within 80 s and the rest had not all arrived after 200 s. The rest matched the share of one
holder with an uplink of 1.5 Mbit/s. We did not confirm that cause.

## The evening of 40,000

This was measured on version 2 of the protocol, in real time on 144 such machines, with a random half of the 40,000 nodes offline and 37 fetches a second.

    vesna-testnet generate evening --nodes 40000 --mirrors placed --duration-s 140 --measure-from-s 40 --output evening.jsonl

2,900 fetches had a rate of 6.46 / 1.67, none failed or stalled, and recall was 99.91%. The run had not settled: in the simulator, a settled evening has a
quarter less in the median, and nearly half less in the slowest 5%. **It leaves out those who can fetch nothing:** 5.1% of the online users have no entry
online, and 0.9% of the others' fetches can reach no copy.

## Faults at peak

2,000 nodes on 20 machines with a 1,500-byte MTU, one run each. The checker found no violation.

    vesna-testnet generate PRESET --nodes 2000 --mirrors placed --measure-from-s 20 --steady-rate-mbit 14 --sparse 4 …

| Preset | Seed; duration | Fetch rate | Failed or stalled | Recall | Slowest failover of an entry |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart` | 3; 120 s | 15.6 / 5.33 | 0 of 286 | 100% | 4.0 s |
| `busiest-lost` | 4; 90 s | 18.7 / 5.95 | 0 of 196 | 99.88% | 8.1 s |

A power loss and a partition are measured only [on 300 nodes](../../docs/internals/promises.md#results).
