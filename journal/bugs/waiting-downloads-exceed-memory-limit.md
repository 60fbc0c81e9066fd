# Thousands of downloads exceeded the bound on memory (partly fixed)

## Found by

Independent tests of transfers and of clients' histories.

## Symptom

With 10,000 waiting downloads a node used 56 MB, and with one `get --search` of 4,900 files 76 MB, against a bound of 50.

## Cause

By heaptrack, for 10,000: a half-empty tree of requests had 7.8 MB, the copy of them for a save 7.4, the protocol's downloads 5.3, and the
encoded document 6.5. Each queued download also had room for four sources.

## Fix

The list and its snapshot share the requests, the trees hold pointers, and the lists of sources and circuits have no spare room. 10,000
waiting downloads now take 24.5 MB of anonymous memory, and 46.0 MB in all.

That left 20,000 waiting downloads with 42 MB of heap, and one request for 12,000 with 53 MB. The allocator keeps most of such a peak.

| Part, by heaptrack | MB | Change |
| --- | --- | --- |
| The actions of one request, and their queue, which never shrank | 14.7 | A checked request starts in batches of 256. The queues of actions and events shrink. |
| The encoded list and its sealed copy | 12.9 | A document is written while it is encoded, or encrypted in one buffer of its exact size. The format is the same. |
| The JSON of a reply | 8.4 | Lists of downloads are encoded as they are sent. |
| The reply's list, grown by doubling | 6.7 | One allocation |
| Requests, transfers and the protocol's downloads | 23.3 | Rare fields are boxed, and counters are narrower. |
| The order of due locators | 2.7 | Sorted in place |

Encrypting while encoding saved that buffer too, 6.5 MB with a passphrase. It was removed again: the AEAD crates seal only whole buffers,
so it composed ChaCha20 and Poly1305 by hand, for every stored document.

A fixed threshold for `mmap` would save up to 5 MB more after one large request, and nothing for the 20,000. It needs `unsafe` code.

The `get --search` of 4,900 files now takes 47.4 MB in a `dist` build, which users install. In a `release` build it still takes 53.0: its heap
peaks at 19 MB, and the process keeps 31. One codegen unit did not help (53.8 MB). Link-time optimization would, but took 9 minutes to build.

An independent test found that commands on the whole list still exceed the bound in a `release` build. Listing, pausing and resuming 12,000
downloads peaked at 42, 48 and 55 MB, and 20,000 at 53, 65 and 72 MB. Only starts are batched, and a reply builds every download first.

## Cost

One allocation for each change of a request. A list is encoded twice for a reply, once for its length. Long names and paths still add to
the 20,000 downloads, whose margin is about 2 MB.

## Test

`ten_thousand_waiting_downloads_stay_within_the_memory_bound`, which measured 33.6 MB on fb2d487 against its limit of 30.
`twenty_thousand_waiting_downloads_stay_within_the_memory_bound` and `one_request_for_thousands_of_downloads_stays_within_the_memory_bound`
were known issues, and now measure 28 and 23 MB. `record_opens_for_any_length_and_size_of_writes` checks the writer.
`known_issue_pausing_a_long_list_exceeds_the_memory_bound` shows what remains.

## Commands on the whole list

The request for 12,000 had grown to 30.07 MB in one run under load. These are peaks of anonymous memory in MB, in a debug build, three runs each.
Each row adds to the one above.

| Change | Request for 12,000 | Then list, pause and resume | Request for 20,000, in 500s | Then list, pause and resume |
| --- | --- | --- | --- | --- |
| None | | | | 62 to 69 |
| Pausing and resuming run in batches of 256. | 27.0 to 28.8 | 34 to 39 | 28.6 to 28.7 | 51 to 52 |
| A commit encodes 256 rows at a time, and a reply's failure and summary and a request's tags are boxed. | 23.8 to 25.6 | 28 to 30 | 28.1 to 28.2 | 42 |

With the fields of playback, nine runs of the request for 12,000 took 24.7 to 26.5 MB. Allocating its requests at once gave 21.7 to 26.7, and a median of 25.0 for 25.9.

The bound of 30 MB still fails for 20,000, whose waiting transfers alone take 28. The rest is the reply and the rows of the commit, each a snapshot of the whole list.
Reading those in pages would give up the snapshot, and with it one transaction for each command.

## Pacing the work of a command

A restart with 20,000 downloads exceeded the bound too, which no test had covered. By heaptrack, resuming them had 9.3 MB in the storage's queued jobs, and cancelling them 15.7 MB in the queue of actions.
Now at most 256 recent recoveries are unanswered, and the others wait as hashes. A recovery that takes over a second no longer counts, so that files which are being hashed hold up no new download. A removal
advances its transfers as the caller takes the actions. The command still applies at once, and is one transaction.

| Peak of anonymous memory with 20,000, in MB; a debug build | Before | After |
| --- | --- | --- |
| A restart | 36 to 37 | 24 |
| List, pause and resume | 45 to 47 | 37 to 39 |
| Cancel after a restart | 50 | 36 |

The limit is 30, so only the restart is fixed. The waiting downloads take 26, the reply 6 and the rows of the commit 3. [Another allocator](../allocator.md) does not close that gap either.

**Tests.** `restart_with_twenty_thousand_downloads_stays_within_the_memory_bound`, and those in `tests/machine/pacing.rs`.
