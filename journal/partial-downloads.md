# Partial downloads and durability

## Problem

Chunks arrive out of order, on the event loop, which must not wait for a flush. After SIGKILL no verified chunk may be fetched
again, and after a power loss no unverified one may be trusted. `docs/internals/storage.md` has the current figures and their command.

## Which chunks are stored

Only the last option was built.

| Option | After SIGKILL | After a power loss | Cost |
| --- | --- | --- | --- |
| A bitmap, saved now and then after a flush | loses the chunks since then | right | periodic flushes |
| A bitmap, written with every chunk | right | may name chunks that never reached the disk | one more write |
| No bitmap: store the proofs, and verify again | right | right | two small writes a chunk; 0.18 to 0.23 s per 400 MB at resume |

Each node of the tree is in some chunk's proof, so the proofs of a complete download add up to the tree that a source needs.
Parents are numbered in post-order, where the one that spans chunks `start..end` has the index `end - popcount(start) - 2`. One
format then serves both the sequential writes of hashing and the random writes of a download.

A chunk costs 4 to 5 µs more than a plain write of its data, for the nodes and a check of free space. The first measurement, 26 to
43 µs a chunk, looked like a fault of this design. A plain write beside it then took 26.5 µs against 28.7, so the time was the
virtual machine's.

## Flushing a running download

The first version left this to the kernel. A power loss of one machine of a 2,000-node network, which dropped every unflushed
write, then cost all 23 of its running downloads everything: up to 29 MB and 35 s. They started again and ended with the right
content. Now a job flushes each written download every 5 s, off the event loop, and skips a file whose last flush is still
running. Reporting only flushed bytes would keep the figure from ever falling, but would save no transfer and would make
progress move in steps of 5 s.

## Publishing hashes the file again

The plan was to rename without reading. But a partial file may lie on disk for days, and nothing else would notice if it
were damaged or deleted while the node runs. Verifying and flushing 400 MB takes 0.24 to 0.30 s, against 800 s to fetch it at
4 Mbit/s. The tree is not computed again.

A crash between the rename and the record of completion left a finished file and a download that started over, and waited for
ever if its holder had gone. Recovery now looks at the destination before the network. The same look finds the episodes that an
earlier version of a collection has saved, so a marker file before each rename was not needed. It needs the name, so a name that
only the source gave is stored before the rename, in one flush shared with other downloads.

## File systems without sparse files or hard links

The last chunk is fetched first, to prove the size. On exFAT in FUSE, on a loop device, with a file of 400 MB:

| | After 3 s: length of the partial file; verified | Saving |
| --- | --- | --- |
| The last chunk at its offset; `RENAME_NOREPLACE`, or else a hard link | 400 MB; 0.16 MB | fails with `EPERM` |
| The last chunk behind the tree's nodes; a check and a plain rename as the last resort | 21 MB; 5.4 MB | succeeds |

That is one run of each, the first a release build and the second a debug build. Keeping the chunk in memory would lose it in a
kill, and a third file would need its own encryption, migration and wiping. Reserving the final name with an empty file would
make the plain rename safe against other programs, but shows a partial file under its name.

## Route keys are overwritten in place

A rename would leave old keys in freed blocks, and needs free space at every rotation. The file has two slots that are
written and flushed in turn, so one is always intact. It costs two flushes every 10 minutes.

## What real disks showed

`tests/disk/run` cuts power by copying a loop device's image, which has only what the file system wrote to it. Identity, friends,
shares and the confirmed download survived on the first run.

The full disk did not pass: the node could not start again, because the API's endpoint file needed a new block. A user could then
not have cancelled the download that filled the disk. That file now reuses its block, and downloads leave 512 KiB free for the
documents.
