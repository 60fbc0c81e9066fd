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
link-time optimization, so a difference is not that of the code alone.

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

## Profiling those regressions

"Before" is b353f37. Builds alternated, three runs each, at a load average of 15 to 50. They are `release` with frame pointers, and
`dist` for the test network. b353f37 itself was faster here than in the last table (47 s per GB on TCP, not 74; the loop 2.8%, not 4.5%),
so much of each regression was the state of the machine. 12702c6 was not run again.

| Figure | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| A relay on TCP, CPU s per GB | An iteration for each segment | Read at most every 4 ms | 45–49 | 30 |
| Its rate, Mbit/s | | | 14.7–15.3 | 15.3–16.1 |
| A page of 100,000 files, ms | A sort of all paths | The table keeps the listing's order | 45–78 | 5–6 |
| The loop when every search matches, % | Two waits for `stat`, of 8 files each | A summary only counts its matches, and only a hit's file is checked | 4.2–4.7 | 2.8–3.3 |
| The loop when 1 in 30 matches, % | | | 2.7–2.8 | 2.4–2.8 |
| Index 200 random files of 5 MB, CPU s | lofty searched each for audio frames five times | Once | 2.0–2.1 | 0.8 |
| Move 100,000 files, s | Unicode tables were searched for each Russian letter | A fast path | 10.0–10.1 | 6.3–7.8 |
| Index 100,000 tiny files, s (six runs) | Those, and two system calls for each directory of a path | `openat2` | 4.6–5.9 | 3.9–6.1 |
| 5,000 waiting downloads, % (six runs) | Each request was indexed again every second | Unchanged ones are skipped | 4.0–4.8 | 3.7–4.2 |
| The link layer, Gbit/s per core (four runs) | Two allocations for each packet | A pool of buffers | 2.7–3.0 | 2.6–3.2 |
| | `memcmp` of empty padding: 2.4% of the samples | No comparison | 2.6–3.2 | 2.9–3.3 |
| A relay on UDP and home links, CPU s per GB | | Both | 12.3–13.0 | 11.8–12.1 |
| A whole node, `unshaped-relay` at an eighth, Gbit/s per core | | Both | 2.4–2.6 | 2.4–2.7 |

The peak was `generate peak --nodes 48 --mirrors placed --duration-s 50 --measure-from-s 10 --fetch-load 10`, with the searches moved
to six nodes as above, and the broad ones kept. The builds ran at the same time. The last two also have other changes up to 628f428.

| Mean of the other 42 nodes | CPU s, three runs | Sent MB | Peak RSS, MB |
| --- | --- | --- | --- |
| Before | 1.00, 0.92, 0.89 | 52, 40, 43 | 21.8 |
| Counted summaries, the pool, and one allocation for each batch of the emulator | 0.95, 0.90, 0.90 | 49, 41, 46 | 22.2 |
| All changes | 0.92, 0.89, 0.86 | 42, 39, 42 | 22.3 |
| Those with `opt-level = 3` everywhere; rejected | 0.90, 0.88, 0.85 | 43, 42, 46 | 26.4 |

So the gain at equal traffic is about 4%. The allocator fell from 9.0% to 6.6% of the samples, and lookups from 4.4% to 2.8%. What remains
is flat: quinn with its encryption 20%, `sendmsg` and `recvmmsg` 11%, the relay's handling of messages 7%, sealing hits 6%, and the
emulator and the wait 5% each.

### What failed or was left

- **Other allocators**, preloaded, one run: 0.99 s of CPU with glibc, 0.97 with mimalloc and 0.99 with jemalloc, for 2.7 and 3.7 MB more.
- **Deferring TCP reads at any rate** lowered unshaped links from 223–267 to 146–162 Mbit/s, and saved no CPU time there. With the
  limit of 64 Mbit/s, they run at 216–249 against 187–225.
- **The listing's order costs time at a start:** 0.68–0.84 s until 100,000 files are searchable, against 0.49–0.72.
- **A lookup for a hit still takes 10 to 77 µs**, nearly all of it two thread switches. `openat2` with `RESOLVE_CACHED` could check a
  cached file on the loop. It was not built: closing a file that was just deleted writes to the disk, and a network file system would
  answer from stale attributes.
- **Indexing tiny files barely gained in wall time.** Of 3.8 s in one profile, 1.2 are serial: two walks, of which the first records the
  user's grants. Deriving terms is still 3.6 s of the CPU time.
- **Waiting downloads** spend about as much on the proof of work for 40 locators a second as on polling each download in the protocol.
