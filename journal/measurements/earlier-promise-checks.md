# Earlier checks of the promises

The results that the manual had before [the check of 0.3.0](../promise-check.md). *Complete lists* are finished ones that lacked a reachable file.

## Version 3 of the protocol

`dist` builds on an idle machine with 32 cores. `NoRefetch` and `QuickRestart` had no case in `faults`.

| Scenario | Figures | Violated |
| --- | --- | --- |
| `faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6`, seeds 1 to 5, [at 80b5b98](version-3-on-real-processes.md#faults) | Recall is 99.76%, 99.50%, 99.40%, 99.59% and 99.34%. The slowest report of a break took 13.9 s. | `BoundedNodes` on seed 4, with 51.8 MB |
| That seed, [with the fixes](../memory-at-peak.md#result) of d9312fb3 | The largest node used 45.9 MB, and the mean node 29.9. | none |
| `bench-news`, seeds 1 to 3, with those fixes | The largest nodes used 44.8, 43.2 and 47.2 MB, and the mean node 31. | none |
| `bench-slow-lines`, seed 1, with those fixes | The largest node used 34.5 MB, and the mean node 26.2. | none |

## Version 2 of the protocol

Rows marked 0.2.1 used `release` builds from shortly before it, on one busy machine. Otherwise, one run of each, with [the method of the benchmarks](version-2-figures.md#method), at the commit that it names or at 0dac84f or before. Every rule that is
not named held, in the checker of that commit. Users without an entry online, 5% in the evening, do not count against any rule. No run delivered
wrong or partial content, showed a foreign result, or crashed a node.

| Scenario | Figures | Violated |
| --- | --- | --- |
| An independent driver and checker, 22 to 28 nodes, 82 faults, 0.2.1 partly mixed with 0.2.0 | All 3,482 downloads had their hash, and every confirmed command lasted. 7 of about 1,400 lists that claimed to be whole lacked a reachable file, near a fault. | Complete lists |
| Another, 18 nodes, 426 faults at 9e23426 and 124 at 2fc988c | All 15,058 and 2,425 files had their hash. Near a fault, 4 of 1,836 and 1 of 194 complete lists lacked reachable files; of 918 other lists, none did. Nodes with a passphrase peaked at 79 MB. | Complete lists; memory |
| Another, 56 nodes with 8 friends each, at 9e23426 | At 400 searches a second, all 24,000 found their file, and 98.0% under 14 faults. 8,008 downloads of 100 kB, requested at once, all had their hash. The largest node used 47.5 MB. | Recall under faults |
| Another, 22 nodes, 146 faults and 29,700 requests at 5287984 | All 1,722 files had their hash, and every confirmed command lasted. 1 of 1,231 complete lists lacked files, beside a removed link. [Eight searches for one word](../bugs/page-queries-make-a-word-common.md) were incomplete, one without any fault. It had no deposits, mirrors or power loss, and cannot show anonymity. | Complete lists; recall |
| The same driver, metered lines | A restart on a full disk forgot 44% of the quota. A limit of 32 kbit/s on TCP once sent 45, probably as handshakes. Relaying once went on to 56% of the quota instead of 50%. | The count; the limit; the half quota |
| The 95 scripts that showed the bugs of fb2d487, a `release` build of 5287984 | 93 pass. Hits are lost across 18 relays, and a `get` of 4,900 files used 55 MB. | Complete lists; memory |
| `bench/outages.py power-loss`, 300 nodes, 0.2.1 | 75 nodes lose power for 16 s. All return, and their 20 running downloads lose no reported byte. | none |
| `bench/outages.py partition`, 300 nodes, 0.2.1 | 75 nodes are cut off for 25 s. No fetch fails. | none |
| `churn`, 1,000 nodes with placed copies | recall 99.9% | none |
| `rolling-restart`, [2,000 nodes](version-2-at-peak.md#faults-at-peak) | | none |
| `entry-failure`, 1,000 nodes | | none |
| `busiest-lost`, [2,000 nodes](version-2-at-peak.md#faults-at-peak) | | none |
| `line-faults` | the slowest report after 11.8 s | none |
| `busy-relay`, a `dist` build of a later commit | 99.8% of 1,995 downloads advance within 10 s of the restart. The largest node used [42.5 MB](../bugs/busy-relay-exceeds-memory-bound.md). On a full machine, [the relay sheds circuits](../bugs/starved-relay-sheds-circuits.md), and `QuickRestart` can fail. | none |
| `overload`, 400 nodes | recall 100% outside the overload | none |
| `flooder`, 600 nodes | The largest node used 47 MB. | none |
| Four times the searches with 30% broad, 400 nodes | One node used 54.8 MB, above its limit of 52.6. The lists that caused it are now bounded, but this run was not repeated. | `BoundedNodes` |
| `slow-hop`, a `dist` build of 5287984 | Behind the hop, recall is 71%, and 8 of 2,008 fetches find nothing. An earlier run had none, and the simulator has 8 to 100. Every starved circuit reports `congested`. | `Recall`, `NoFailure` |
| `peak --nodes 200 --seed 1`, a `dist` build of 5287984 | Without any fault, recall is 75%, and no fetch fails. One holder needs 2.1 Mbit/s for its hits, and has 1.37. The simulator gives 74%, and no failed fetch. | `Recall` |
| `series`, 200 nodes, seed 1, at b353f37 | Recall is 73%, and 11 fetches find no hit. At least eight of them have one holder, on 1.4 Mbit/s. | `Recall`, `NoFailure`, by these figures |
| `slow-lines`, 200 nodes, five seeds in the simulator, at 0dac84f | Recall is 79.5% on seed 1, 93.4% on seed 5, and at least 99.99% on the others. | `Recall` on seeds 1 and 5, by these figures |
| `bottleneck`, 500 nodes, at cd800e3 or before | Recall is 98%: the relay's line cannot carry all hits. At 0dac84f it is 99.96% on 200 nodes; the run of 500 was not repeated. | `Recall` |
| `evening`, 1,600 nodes without mirrors, three seeds | Recall at any distance is 98.7% or more. On seed 2, it is 49% for the files behind one ADSL relay. | none |
| `evening`, [40,000 nodes](version-2-at-peak.md#the-evening-of-40000), on version 2 | | none |
| `bench-copies`, [40,000 nodes](../../docs/internals/scale.md), at 3a903bc | Ten nodes used 52 to 56 MB. The five that the checker names are busy relays that ran a broad search. | `BoundedNodes` |
