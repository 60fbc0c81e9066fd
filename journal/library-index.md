# The library index

## Problem

Every node looks up every query, 400 a second, on its event loop. A library of 100,000 files must restart within 2 s and fit in
100 MB with the rest of the node. At the other end, a test machine starts 1,000 nodes with 75 files each. All figures are from
`cargo run --release -p vesna-store --example benchmark`, on a loaded 32-core machine; `docs/internals/storage.md` has the current ones.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| An embedded database | A cold page would block the event loop, and encryption would have to go below it. Its transactions protect data that can be recomputed anyway. |
| In memory, with a B-tree of (term, file) pairs | Removal is easy, but each step of an intersection is a descent of the tree. |
| In memory, with sorted lists of growing identifiers, and an append-only log | Insertion is a push, removal leaves a hole, and an intersection skips through slices. 55 MB; 0.4 s to load. |

- **Terms are stored in the log.** Extracting them takes 18 to 30 µs a name, so 1.8 to 3 s for 100,000 files, which alone would
  miss the target.
- **An intersection has no budget.** It stops at the limit, so broad queries are cheap (23 to 36 µs). The worst case is two
  frequent words that never meet: 0.7 to 0.9 ms for 50,000 files each. A budget would cap that by losing real matches.
- **Every scan covers the whole library.** A scan of 100,000 unchanged files takes about 0.5 s. A notification only starts one, so
  there is no code to interpret events, and a node without inotify runs the same code on a timer.
- **A file's metadata is checked before each hit.** That is most of the 3 to 5 µs of a lookup with a match. A deleted file is
  never offered, even where nothing is watched.
- **Trees are separate files, and files up to 256 KiB have none.** 75 tiny files add one file to the data directory.

## What went wrong, and what each fix gained

| Finding | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| Indexing was slower than a hard disk | The tag parser took random bytes for MPEG, and searched all 400 MB for frames. | At most 1,024 seeks for each attempt to parse | 0.1 GB/s | 2.5 GB/s |
| Listing the shares stalled the event loop | It summed 100,000 entries. | Totals are kept for each share. | 36 ms | 0.02 ms |
| Moving the whole library doubled its memory | New entries were added beside the holes of the old. | Compact in between. | 131 MB | 115 MB |
| | Vanished entries were copied into two maps. | Map digests to identifiers. | 115 MB | 104 MB |

The seek limit could have cost real files their duration. One hour of audio from ffmpeg kept it in MP3 (with a 2 MB cover, without
a Xing header, and cut in mid-frame), MP2, Ogg Vorbis, Opus, FLAC, M4A, WAV, AIFF and WavPack. Raw AAC is exempt from the limit,
and came out 3% too long. Fragmented MP4 shows no duration.

A move of all 100,000 files at once still peaks above 100 MB, because both sets of paths exist for a moment.

## The tag parser can panic

Of 50,000 mutated audio files, 12 made lofty 0.25.5 panic, all on the channel count of an Opus stream. The release profile
had `panic = "abort"`, so one such file in a share would have ended the node at every start. The parser now runs under
`catch_unwind`, and a panic hook aborts on every other panic. Downloads are not parsed at all: they keep the tags of their hit.

## Deleted names

At first the log was rewritten only when half of it was obsolete, which in a quiet library is never. It was therefore a history of
deleted downloads. It is now rewritten after any scan that leaves an obsolete record, at a rate that falls with its size.

A share that is entirely empty keeps its entries, because it cannot be told from the mount point of an absent bind mount.
