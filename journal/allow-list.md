# Sharing is an allow-list

## Problem

Up to 0.2.1, everything in a share was offered unless it resembled something private. The resemblance grew with each bug report: a path, an
inode, a name, a parent's inode, a size, 4 KiB from the middle, a sketch of the audio. That made 26 kinds of mark and 8 verdicts, and twelve
open bugs remained in this group alone. [No further heuristic](why-inference-failed.md) could have ended them.

## Decision

A file is offered while its path has the hash that a command accepted: `compute_status` in `library/status.rs`. A miss now withholds, and the
list of omissions says so.

| Question | Options | Choice |
| --- | --- | --- |
| When `share add` accepts | At once, by stamp, with the hash filled in later; after hashing | After hashing. Acceptance by stamp survives a restart, but it is the old grants again: a second kind of entry, which the scan writes. An interrupted command leaves its files pending and their hashes cached. |
| Transactions of `share add` | One; the share and its exclusions first, then the entries | Two. With one, a kill would discard hours of hashing, since the cache keeps only shared paths. The first offers nothing. |
| A withdrawal during that hashing | Block it; let the command override it; order them | Each exclusion has the number of its transaction, and a command ends only older ones. |
| Removing an outermost share | Exclude its contents everywhere; exclude nothing, as before | In between. `mv a b; share add b; share remove a` must not take the library offline, so copies in other shares stay, and are listed. Any other content is excluded for `--auto` and the custodian, until a command accepts it. |
| What naming a directory ends | Each exclusion in it; only its own withdrawal | Its own. An exclusion lists the withdrawals that cover it, so nested ones can be undone in any order. |
| A flagged file or `notes.txt` in a directory that is shared again | Skip it; keep its entry; keep keyed hashes of its path and content | Keyed hashes. It returns only unchanged, and no name stays. |
| A missing entry | Drop it at the next command; keep it | Keep it, since the custodian may have the only copy. Accepting its content elsewhere drops it. |
| A touched file (`chmod`, a copy with preserved times) | Offer it after a sample, as before; hash it first | Hash it first. It is offline meanwhile. A new inode alone, as on exFAT after a mount, needs only the sample. |
| The import | By marks; by result | By result. Contents that 0.2.1 withheld as damaged or as probable edits become exclusions, or a nightly script would accept them. |

## A million files

Files of 200 bytes in directories of 500, in the page cache, with a friend searching all the time. A release build on a 32-core Xeon virtual
machine, at a load average of 15 to 29 from other work. The figures of 0.2.1 are from an earlier run on other hardware.

| Operation | 0.2.1 | Now |
| --- | --- | --- |
| `share remove` of one file | 7.7 s | 11–15 ms |
| `share add` of one file | stalled the loop for 3–5 s | 11–13 ms |
| A deletion is noticed | | 0.3 s |
| A new file is noticed, with its quiet period of 10 s | 113 s | 10.4 s |
| The slowest status request during those | 5 s | 7 ms |
| `share add` of all | 99–108 s, 550 MB | 159 s, 942 MB |
| `share remove` of all | 26 s, 850 MB | offline in 3.3 s, done in 47 s; 1,055 MB |
| The slowest status request during those two | | 362 and 223 ms |
| Start, until commands are answered | 6.5 s, 413 MB | 15.5 s, 568 MB |

The whole-library rows are worse than before: each entry is now a sealed row. The next section traces the slow status requests, and has
later figures for those rows.

| Change | By itself |
| --- | --- |
| Scan only the notified paths | The first five rows |
| Rewrite the cache from the term index, without deriving terms | A file that returned during a rewrite was noticed after 1.8 s instead of 46. |
| Encode a transaction in up to 32 batches | Peak for 45,000 files from 72 to 54 MB. At a million: from 1,123 to 942 MB, but from 103 to 159 s, and from 0.7 to 4.2 GB written. Removing all: from 2,079 to 1,055 MB, together with fewer rows. |
| Suspend the files before their withdrawal is prepared | A removed library is offline in 3.3 s, and not after most of a minute. |

Withdrawing 40,000 of 45,000 files still peaks at 87 MB of anonymous memory, against a bound of 64.

## The slow status requests

A probe sent `status` every 10 ms while a friend searched. Around each request it read the loop thread's `schedstat`, which separates the wait
for a CPU from the node's own delays, and `perf record` sampled all threads on the same clock. A million files, with the data directory on tmpfs.
There were three causes.

| Cause | Evidence | Change | Afterwards |
| --- | --- | --- | --- |
| Other work on the machine | The six slowest requests of a `share add` took 112–141 ms, of which the loop waited 98–139 ms for a CPU. | None | |
| The set of withdrawn hashes | At the end of `share remove`, 196 and 174 ms in two runs. The API's only thread copied and freed a million hashes, and the loop spent 12–22 ms on looking them up in an empty mirror. | A thread of its own consumes the set, and the loop gets 1,024 hashes at a time. | At most 28 and 14 ms in two runs |
| Terms derived under the file table's write lock | The writer held the lock nearly all the time, so each read waited up to 1 ms, or while the writer was preempted. One request took 63 ms without a wait for a CPU. | `prepared_terms.rs` derives them before each batch. | At most 13 ms. Side by side at 300,000 files: the 90th percentile from 2.9 to 1.2 ms. |

The last run had a load average of about 14, and the first ones up to 90, so only the side-by-side figures compare directly. A scan that brings
accepted files back, as after a disk returns, still derives terms under the lock. That was not measured.

## A withdrawal during a large `share add`

The transaction of a million files holds the journal and the database for about a minute. At 300,000 files, a friend still found a removed file,
and the removal returned after 22 s.

| Option | Verdict |
| --- | --- |
| Accept in many transactions | It gives up "one command is one transaction", and each one rewrites most pages. |
| Roll the transaction back and repeat it | Repeated withdrawals starve it, and the phase after the commit cannot be rolled back. |
| Change the files' status ahead of the withdrawal | The running command reads and overwrites that status. |
| Filter in serving only (`suspension.rs`) | Chosen. It changes nothing that a command reads. |

At a million files, a search that started 0.3 s after two removals found neither file, nor did one after the `share add`. The removals returned
after 58 s. The suspension has its own queue, since the second removal waits behind the first. Collections and the custodian follow the commit.

## With a custodian

| Deposit | Rate | CPU time of the deposit threads in the 3 s after one change, publisher / custodian |
| --- | --- | --- |
| 2,000 files of 2 kB, tmpfs | 400 a second | 34–43 / 23–51 ms; 36 / 39 without a change, which is padding |
| The same on ext4, three runs | 378, 342, and 107 at a load average of 44 | |
| 100,000 files of 200 bytes, tmpfs | 632 a second | 41–45 / 22–30 ms; 39 / 23 without a change |

So a change does not depend on the library's size. The custodian flushes each file twice, one file after the other. Parallel flushes might help
on a busy disk, and were not tried.

## Memory, not fixed

A first `share add` of a million peaks at 922–989 MB in four runs, against a promise of 800: about 700 MB after the walk, 780 after hashing and
900 during the transaction. A removal after it peaks at 1,362–1,520 MB. At 300,000 files, adding, removing and adding again in one process peak at
294, 443 and 686 MB. With `MALLOC_ARENA_MAX=1` they peak at 272, 396 and 396 MB, so the growth from command to command is glibc keeping
freed memory in each thread's arena, and a single command's peak is not. A withdrawal builds about ten collections with an element for each
file, so no single one decides the peak.

## Wrong guesses

- That a rehash or a large drop under the file table's lock caused the slow status requests. The drop was on the API's thread, without a lock.
- That deriving terms again would take 5 µs a file. It takes 45.
- That pending files could stay in the term index. Their identifiers left gaps, and a broad query, which starts at a random identifier, returned
  the same 3 files of 40. The index now has only offered files.
- That the device number of a non-empty directory identifies "the share's own disk". Another stick at the same mount point was accepted whole by
  `--auto`. It now needs the directory that was shared, or an accepted file in it. Entries on such a disk still count as missing: hiding them is
  reversible, whereas "unknown" would leave a deleted file with the custodian.
- That a renamed file could count as new for `--auto`. Renaming an inner share then published its hidden names and its pending files.
- That the importer could always write a key. After the restore of an old backup it replaced the restored one, which voided every exclusion.

## Durations

A mono MP3 with a VBRI header showed 65 s for 120. The kind is "the library trusts or extrapolates a header". Of 40 files that FFmpeg wrote or
that were joined or cut from those, raw AAC was 6% off, a stream that starts at 3,000 s showed 3,120 s for 120, a chained Ogg file half its
length, and a fragmented MP4 its first fragment. MPEG audio and AAC now count their frames unless a header covers the whole file or the bit
rate is constant at 32 positions. The stream subtracts its start, and the other two show no duration.

Of FFmpeg's files cut in half, FLAC, WavPack, WMA, WebM, Matroska and MP4 with a leading index showed the whole duration, and now show none. FLAC
declares no length, so its tail must have the frame with the last sample. The libraries already showed none for WAV, AIFF and Ogg. FFmpeg writes
neither Monkey's Audio nor Musepack, so those are not checked.
