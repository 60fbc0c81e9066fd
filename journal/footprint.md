# Memory and CPU of a node

## The problem

The target is 25 MB and 4% of a core at peak. On 1,000 processes (`generate churn --nodes 1000 --duration-s 120 --fetch-load 1.5`),
peak RSS had grown from 19.7 / 29.9 MB (mean / max) at `17839cf` to 26.8 / 41.1 MB, and CPU from 2.84% to 3.56%. ADSL nodes had grown
as much, although most of them had left the flood.

## Method

A small `peak` network misleads. It keeps 400 searches/s, so each of 24 nodes issues 17 a second, and per-search state dominates:
42 MB against 22 MB. The runs here use `generate peak --nodes 30 --duration-s 50 --measure-from-s 10 --fetch-load 4`, with 29 of 30
searches replaced by queries that match nothing and moved to the six fastest nodes. The other 24 nodes then relay the whole flood
and search about as often as one of 1,000. They reproduce the growth: 18.3 MB against 24.5 MB.

Figures are for those 24 nodes unless they name the *searchers*. The builds of a comparison ran at the same time, on a loaded
32-core machine. The tools were `/proc/PID/smaps`, heaptrack and perf.

## Where the 6.2 MB went

| Part | `17839cf` | Before | After |
| --- | --- | --- | --- |
| File-backed pages, MB | 12.4 | 16.7 | 11.8 |
| Size of `.text` in `vesna`, MB | 8.8 | about 13 | 8.3 |
| Duplicate filter, MB | 1 | 2.1 | 2.1 |
| Peak RSS, mean, MB | 18.3 | 24.5 to 24.6 | 18.9 to 19.2 |
| Peak RSS, max, MB | 21.4 | 28.5 to 30.6 | 22.7 to 24.5 |
| CPU time in 50 s, s | 0.96 | 1.28 to 1.44 | 1.25 to 1.33 |

About 90% of the code is resident in a busy node: Linux maps the neighbours of each page that faults, and hot functions lie between
cold ones. No single dependency was to blame. The largest, `lofty`, had 0.4 MB under its own name, against 4.9 MB of generic code
from the standard library. Threads were a wrong guess: a node has four, and the allocator's arenas held about what heaptrack counted.

## Changes

| Change | Its own gain |
| --- | --- |
| `opt-level = "s"` outside the hot crates, fat LTO and one codegen unit | 4.9 MB on every node. CPU time 1.42 to 1.33 s and 1.33 to 1.26 s, in two pairs. The three settings were not measured apart. |
| One router for all API connections | 32 kB for each open connection: 8.1 MB of heap on a searcher with 256, and little elsewhere |
| Boxed sources in the hit cache | 3.4 to 2.4 MB of a searcher's heap, in different runs |
| Decoding only the names of a path that a hit carries | `to_file_info`: 1.8% to 1.0% of the CPU samples |
| Trying the exact word before its forms | `Query::judge`: 3.7% to 3.0% of the samples of all 30 nodes |

The last two are below the noise of the total CPU time.

Relaying is unchanged: `unshaped-relay` with files of an eighth of the size gave 1.99 and 1.91 Gbit per CPU-second before, and 2.00
and 1.98 after. The price is build time. Each release binary links for about 3 minutes on one core. Tests use other profiles.

| `vesna run`, peak RSS in MB | `17839cf` | Before | After |
| --- | --- | --- | --- |
| Idle, without friends | 10.3 | 15.4 | 11.9 |
| Indexing 100,000 files with the scenarios' names | 59.4 | 72.0 | 67.1 |
| Restarting with them | 52.7 | 63.1 | 59.1 |

## What was left

- **The largest nodes hold data.** Cells that were received or wait in queues were 3.5 to 5.4 MB of the heap of a busy node, and the
  scheduler allows 6 MiB. A lower limit would change the rates of circuits. The relay of `unshaped-relay` peaks at 37 MB, from 44.
- **`panic = "abort"`** would remove the landing pads, but the parsers of shared files need unwinding.
- **The CPU profile is flat.** Before the changes, QUIC took about 22% of the samples, sealing hits 13.5%, the line emulator about 7%,
  library lookups 5% and the allocator 8%. Sealing is two X25519 operations for each hit. Most of the growth of CPU time since
  `17839cf` remains, and was not attributed.

## Version 0.2.0

The manual's figures were measured again. The earlier ones are from a more heavily loaded machine, and `release` has since lost
link-time optimization, so a difference is not that of the code alone. None was profiled.

| Figure | Earlier | 0.2.0 |
| --- | --- | --- |
| Index 100,000 tiny files | 3.2–4.3 s, 69 MB | 6.2–7.0 s, 79–85 MB |
| Look up one of them; the check of its size and times now runs on another thread | 3–4 µs | 81–90 µs |
| List a page of them, which sorts all paths | 5–7 ms | 53–76 ms |
| The loop at 400 searches/s, without and with that library, % of a core | 1.5–1.7; 2.0–2.3 | 2.5; 4.5 |
| 5,000 downloads without a holder, % of a core | 2.5–2.8 | 5.5 |
| A relay on home links over TCP, CPU s per GB | 30 | 74 |
| The same over UDP, `dist` | 8.3 | 14.1 |

Much of the last difference is not the code's. On the same idle machine, one run each of the previous release took 13.0 s per GB for 20 MB
on home links and 4.4 for 200 MB unshaped. Its published figures were 10.0 and 3.4, and 0.2.0 takes 15.5 and 5.0.
