# Browsing a catalog

## Problem

In a model-run trial, a newcomer had only an empty search box, and a station's name gave a flat list of 1,211 of its 10,000 files. The shards have every
name, but 3 million files are about 700 MB of them, mixed on purpose. Two bounds were required: opening a directory takes at most one flood and a bounded
download, and adding a file rewrites only its path.

## The tree

Only the last row was built. The others were rejected by calculation.

| Shape | Why not |
| --- | --- |
| One node for each directory | A copy takes at least 28 KiB and a flood. An archive of albums would have a million nodes. |
| One B-tree over all paths | A directory is several nodes away from its parent, and so several floods. |
| A table of pages in the edition | A listener fetches over 1 MB before the first row. |
| Small subdirectories inside their parent | A station with 100 small programmes no longer fits, and would be shown as a dozen ranges. |
| **Neighbouring small subdirectories share a leaf** | The parent lists all of them, and a neighbour needs no flood: 32 of 151 steps had none. |

A directory that does not fit has *parts*, which the user sees as rows. Hidden paging would have needed a flood for each page of one listing. The limit
was first 64 KiB; a daily programme's year, at about 240 bytes a file, would then have had two parts. It is 128 KiB with LZ4. Nodes are never merged, so a
directory that has lost most of its files may keep small parts until a restore.

The maintainer derives the changes by comparing the old and the new shards, and not from the command. So every way to change a catalog changes the index
alike, and a build is the comparison with an empty catalog. If a removed file is not where its date says, as after a change of the date parser, the index is
built again. Otherwise such a change would leave a withdrawn name.

## The edition

It lists every node, 36 bytes each, so that mirrors and custodians need not walk the tree. At full size it has 3.4 MB, which is over 2 minutes at
0.2 Mbit/s. A listener therefore fetches only its first chunk, which the hash tree verifies alone: 41 kB arrived for the root with an edition of one
shard, and with one of 20,000. Putting the root into the announcement would have saved that round trip, but changed the hit.

A node's weight at a mirror comes from its hash. A stable slot, as a shard has, would keep a changed node at the same mirrors, but they would have to fetch it
all the same.

## What a signer or a member can do

| Attempt | Result |
| --- | --- |
| A member forges a node, or claims another size | The parent has the hash and the size, so that source is not used. |
| The signer names a huge node, or one that expands | Refused above 129 KiB before the fetch, and above 128 KiB when decompressing |
| It nests parts to cause floods | Refused beyond 4 levels |
| It names a recording or a shard as a node, and then drops it | A mirror deletes at once only nameless copies whose content is a node. |
| It names a hash, to see whether a listener's locator is missing | The first version read any local copy, as opening a collection does. An inviter could so have tested a newcomer's mirror and collections. Only the user's own catalog and the one that the mirror follows are now read from the disk. |
| It lies about counts or names | Not detected. The listener trusts the key for those, and the content is still verified. |
| A member withholds a revocation | A saved catalog keeps the statements that it has seen. It keeps no edition, whose serial would show when it was browsed, so after a restart an old edition can be replayed if no holder of the new one answers. |

The wire is unchanged, so the anonymity benchmark was not run. It has no guesser for a sequence of locators down one path.

## Measurements

`bench/browse.py`, single runs of a development build, with a load of 60 to 100 on 32 cores, so CPU times are given.

| | CPU time | Peak memory | Shards and nodes |
| --- | --- | --- | --- |
| 3 million files by directory, before the index (0e74836) | 75 s | about 400 MB | 65,751 in 1,618 MB |
| With it | 194 s | 414 MB | 76,734 in 2,135 MB |
| 1 million in random order | 205 s | 249 MB | 26,068 in 711 MB |

Random order was quadratic: each edition of a long `--files` has a whole index, and each batch of 10 MB touched nearly every leaf. The command now sorts
256 MiB at a time. For that million, the node's CPU time fell from 223 to 50 s, and its writes from 4.6 to 1.1 GB: one run each, side by side, at a load of
130 to 290. The command's own time and memory were not measured. The square remains, in units of 256 MiB; a full sort would need unbounded memory for a pipe.

The root's four floods are the two searches of a stable link, one repeat, and the root's locator. It received 312 and 340 kB in those runs. The excess over 41 kB
is probably the link's capacity probe of 256 packets, which is due after 5 idle minutes; it was absent after 2.

Not measured: browsing on slow lines or at the peak, and how soon mirrors have a changed path there. Until they do, the maintainer or its custodian is the
only source of the new root.
