# The event loop and its handle

## Problem

A node may use 1.5% of a core under 400 searches a second, and wake-ups cost more than the packets that they handle. The same
loop has to serve an HTTP API with streams, store changes before confirming them, and never stall the links, which go down after
5 s of silence.

## Commands and events

| Option | Verdict |
| --- | --- |
| The state behind a mutex that API threads take | A slow handler stalls the links, and a command still has to wake the loop. |
| The loop inside tokio | The link layer decides when to wake, and must be able to ignore arrivals. It also makes a test's emulated socket depend on a runtime. |
| An enum of commands | Every command is written three times: variant, method and match arm. |
| Closures over the whole state, through a channel with a waker | The first version. One line a command, but the state grew to 21 fields and 82 methods in nine files, which imported each other. |
| An enum of components, each with a closure over that component | Chosen. A command is still one line, and can reach no other component. The few that concern several are variants of their own. |

Replies and events use `flume`, whose channels can be awaited or blocked on and whose buffers grow on demand. A broadcast channel
skips items for a slow reader, and a skipped `download_completed` leaves `vesna get` waiting for ever. So a reader that falls
behind gets the end of its stream, which it can notice and recover from.

## Saving

A flush takes milliseconds on an idle disk and seconds behind a large download, so documents are written by a worker from a
snapshot. One write is in flight for each document, and changes made in the meantime share the next one. The command takes effect
at once and only its reply waits, so a fetch does not wait for the disk either. The worker's thread exists only while it has work.

The list of requests is rewritten whole, which is quadratic. With 500 requests made one at a time, that is 0.4 to 0.7 ms of the
loop for each; the rest of their 2.7 to 9 ms is the flush. A batch costs one flush, so a log would not pay for its recovery code.

## No timers for housekeeping

The traffic graph, the check of the interfaces' addresses, invite expiry and the saving of the uplink rate have no timers. They
run at the start of turns that happen anyway. They run before the socket is read and at most 10 s apart, so an invite outlives its
expiry by 10 s at most, even on a node that has slept since. An idle node with 9 friends makes 4 turns a second, for the links' keepalives.

## Profile

`perf record` on `vesna-testnet`, 60 nodes, 400 searches a second, as shares of the loop threads' time:

| | Every node searches, and most searches match | 20 nodes search, and nothing matches |
| --- | --- | --- |
| Curve25519 | 30% | 3% |
| Kernel | 18% | 20% |
| `quinn-proto` | 9% | 16% |
| `vesna-proto` | 10% | 14% |
| BLAKE3 | 4% | 8% |
| `vesna-link` | 4% | 8% |
| `vesna-node` | 1.0% | 1.6% |
| Whole process, in % of a core | 4.0 | 1.16 for a node that does not search |

I expected to find the loop's own bookkeeping here (five timer sources and a scan of the running searches on every turn), and it
is not worth touching. The left column is an artefact of a small network: 400 searches a second among 60 nodes make each node
issue 7 a second and seal hits for as many, each with public-key operations and an HTTP request. At 40,000 nodes a node issues one
in 100 s. CPU figures from small networks therefore overstate the cost more than threefold.

## A held file is not trusted

Completing a request at once with the path of a file that the library lists would be instant, and wrong if that file has rotted
with its size and time intact. Every request therefore ends in the same step, which hashes the whole file while it saves it. A
test flips one byte of a held file and expects the right content from the network.

## A hit across a restart, on real processes

A hit spends its only long wait in the source's virtual hops, a second or two. The test uses that window to kill, restart and
rotate all six relays, and accepts a result only if every new relay process has carried bytes and has never seen the query. With
the stored keys ignored at start, all eight attempts fail; with them, five runs of five passed at a load average of 70.
