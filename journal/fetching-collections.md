# Fetching collections

## Problem

One link must give a whole series, in order and resumable, and an update only what is new. The list comes from a stranger.

## Members are ordinary requests

Each file becomes a request with the collection's directory as its output. Resuming, waiting, verifying, playing and deleting then
need no second implementation, and the collection's own request only sums its members. The collection's file is not saved: it
would keep the names of deleted episodes, and each update would add a copy. The price is that a downloader does not offer it.

## Order

| Option | Verdict |
| --- | --- |
| Start all, and let the protocol choose | Dozens of files share the line, so the first episode ends with the thirtieth. |
| One at a time | Each file waits 1 to 2 s for its search, with the line idle: 5 to 10 minutes for 300. |
| A window of 4 files or 32 MiB, whichever is more | Chosen. Large episodes arrive nearly in order, and small ones overlap their searches. |

The first two were not built. The window was 64 MiB at first. Episodes of 1 MB then ended in no visible order, and on a line of
8 Mbit/s the first would have been playable after a minute. Within the window the order of completion is still arbitrary.

A member without a holder leaves the window and widens it by one. A fixed window would need 75 rounds of 25 s to find that all of
300 files are unavailable; this needs 7.

| 300 episodes of 1 MB, on loopback, one run each | Time |
| --- | --- |
| A collection, 2 hops, window of 64 MiB, debug build | 10.3 s |
| Its update with one more episode of 1 kB | 2.0 s, and 60 kB received |
| A collection, 4 hops, window of 32 MiB | 18.4 s |
| `get --search` on nine holders, 2 to 4 hops, including the search | 21.9 s |

## Updates, as first built

`collection-directories.md` says why this was replaced.

An update is recognized by what is on disk, not by a record: every member first looks for its content at its destination. That
works after the list was cleared, and repairs a damaged episode. It hashes the old episodes again, so they bypass the window.

A forgery with the same title must not land among the original's files. A part of the publisher's key in the directory's name
would need no record, but a short one can be matched by trial. So a directory belongs to the listed collection that has it, and
to those with its publisher or, if unsigned, with a file in common. Once the list is cleared, that protection is gone, though no
file is ever overwritten.

## What a hostile list can do

Beyond what the parser refuses:

| Attack | Defence |
| --- | --- |
| A collection named `song.mp3` starts thousands of downloads | A name with another extension is saved as a file. |
| The title `Library` and the path `LaunchAgents/x`, saved with `--output ~` | In the home directory and above it, directories go below `Vesna`. |
| One hash listed 10,000 times: quadratic work on the event loop, and 10,000 copies | Refused above 500. |
| 1 kB listed for a file of 60 GB | The first chunk proves the size, and the member fails. |

While a collection of 10,000 files was opened, the slowest of 40 `status` commands took 0.23 s, in a debug build.

## Members that block the others

Members whose circuits kept breaking stayed in the window, so a holder that left with the first four files stopped the rest for 11
minutes. Letting every broken member leave the window would start all 300 within minutes on one busy source, and disorder the series
at each restart of a relay. A member now leaves it after 15 s without a chunk.

On a data disk of 14 MB, four members of 6 MB filled it together and none ever completed. A plain batch has the same deadlock.

| Option | Verdict |
| --- | --- |
| Discard the least advanced partial download | Loses verified chunks whenever another program fills the disk for a minute. |
| Admit downloads by their claimed size | A bare hash has none, and a stranger's claim would block the others. |
| Preallocate each file | A download whose holder has left keeps all of its space, and one chunk takes 60 GB. |
| **Write a chunk only if the downloads nearer to completion still fit** | Chosen; the others were not built. One without a chunk for 15 s does not count. |

The eight files of that test now complete in 30 s, where 12702c6 had not after 120 s. A refused download retries after 5 s and starts
slowly, which is most of that time (not measured separately).

## Linear time

Each change of a member made several passes over all members, and the whole list was written every second. A window of 32 MiB also
started all 10,000 small files at once, and the protocol polls each of its downloads. Members are now indexed by stage, with running
sums, and at most 192 run. Progress may stay unstored for 6 ms per request, since a restart finds the files anyway. That keeps the
rate of writes constant, as an append-only log would, without a second format and without purging names from it.

    bench/downloads.py BINARY --collection --count 10000 --size 2000

| Fetch, one run each, all four at once | CPU, 1,000 files | CPU, 10,000 | Written, 1,000 | Written, 10,000 |
| --- | --- | --- | --- | --- |
| 12702c6, release build | 7.3 s | 170 s | 12.7 MB | 843 MB |
| Now, development build | 7.6 s | 72 s | 7.7 MB | 81 MB |

The three changes were not measured separately. The time stays 250 s, which is the budget of 40 locators a second.
