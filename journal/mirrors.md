# Mirrors by survey

[Catalogs](catalogs.md) replaced this design. Commit 0bfed01 is the last that has it.

## Problem

Of the slowest 5% of fetches, 97% had one holder on a weak line, and no routing gets those above 2.9 Mbit/s. They need copies on
fast lines. The protocol has no coordinator and no node identifiers, every flood costs every relay about 270 bytes, and nothing
may link the files of one holder. It has to work for 8 nodes and for 3 million files.

## Options

Only the last was built. The figures for the others are calculations.

| Option | Floods for each file | Why not |
| --- | --- | --- |
| The holder floods a request for each file, and picks among volunteers | 1 to place, and 1 for each count | 3 million floods for every check. A liar answers every request. The grant needs a new message toward the volunteer, and proves to a stranger that the route ends at a first holder. |
| A mirror asks for work, and hits carry "copies so far" | about 0.1 to place | Repair still needs a count for each file, and holders need stored state. |
| Mirrors own shards, and flood lists of what they have | about 0.1 for each lease | A list links a mirror's files and gives it a lasting pseudonym. Shards must be resized as the archive grows. |
| **A mirror surveys a random region, and counts the hits** | 1/64 for each pass | Chosen. |

At 40,000 nodes a flood costs as much as 1,300 hits, so counting by hits is cheap where counting by floods is not. A survey needs no
state at a holder and no new cell. Placement, repair, copying a file whose holder is gone, and finding new sources for a stalled
copy are one procedure. Its cost is that any member can list the archive, which a search for `mp3` nearly did before.

Hits say *fast*, and not *mirror*. The second would show which hit is the first holder's, and the mark of a hit already shows a slow
line.

Holders learn counts from a separate report. Carrying it in the next survey would halve the floods, but chain a mirror's surveys.
A locator for each file would link a library by timing.

## What each mechanism is for

| Mechanism | Without it |
| --- | --- |
| *Pending* hits, and fast sources first | Every survey during a slow holder's upload would start another. With them, the model has 1.02 to 1.05 uploads for each file. |
| Both sides of a collision wait | In a network of 12, the holder uploaded a file three times in 3 of 18 seeds. With it, once in all of 30. |
| One draw of a narrower region | A mirror whose regions were twice as wide as the others' never found a free one, in 1 of 3 seeds. |
| A survey with too many hits halves its region | The first version distrusted all counts of such a survey, so 1,024 junk hits would have stopped all copying. |
| Running copies end at the peak | See below. |
| Audits | Four false hits would keep a file from ever being copied. |

A holder does not refuse mirrors when it is busy. That would be an exact test of whether two files have one holder: download one,
and ask for the other. The mirror reads the hit's mark of spare capacity instead, which exists anyway.

### A low weight does not make copies yield

We expected the lowest weight class to protect users' fetches. In the simulator, 150 nodes reached their peak 75 s into the
replication of a backlog, when almost no large file had a copy yet. Three seeds, 155 fetches, paired with the same fetches without
mirrors:

| Running copies | Median / slowest 5%, Mbit/s | Geometric mean of the ratios |
| --- | --- | --- |
| No mirrors | 9.36 / 1.30 | 1 |
| Continue at an eighth of the weight | 3.82 / 0.28 | 0.37 ± 0.02 |
| End, unless they have 64 MB | 9.09 / 1.14 | 0.99 ± 0.04 |

A mirror runs up to 24 copies, which together outweigh a fetch. They also leave no spare capacity, by which routes are steered and
circuits start. Pausing them would keep their progress, but a member who fakes a peak could then hold every slot. The scenarios are
`peak --nodes 150 --fetch-load 1.5 --broad-share 0 --settle-s 75`, with a tenth of the unfetched files given true sizes.

Copies also have a cost of their own: with three of every file, the hits at the peak rose from 3,500 to 5,900 a second on 200 nodes.

### Copies on demand

Slow downloads flood locators, which every mirror sees. A mirror that counts six for one file in 30 s volunteers with a probability
of twice its share of all files, so the number of volunteers does not grow with the network.

It gained nothing in the one case that we measured. In `flash-crowd --nodes 150 --settle-s 120`, where the file already had three
copies, the crowd's median was 2.83 and 3.15 Mbit/s with it, and 2.85 and 3.59 without (two seeds). The one or two new copies were
complete only when the crowd was, and the downloaders serve each other anyway. It is meant for demand that lasts after their offers
have ended, which no scenario has yet.

## Space

The first limits stopped third copies at 80% of a quota. The reference archive needs about 90% of 50 GB, and the model had used 73%
after 8 hours, with half of the ADSL holders' files still to come. The limits are now 90% and 95%.

A lost hit looks like a missing copy, so copies creep up: at a loss of 0.1%, to 4.4 after 72 hours of surveys, audits included. We kept
that. It stops at the limits, surplus copies are the first to be evicted, and they are why 99.8% of the files survive the loss of
30% of the nodes, against 99.2% for exactly four.

## Junk is not solved

We wanted one member's share of the space to be bounded by its links. Nothing that we found does that:

- A mirror sees only its entry, so it cannot ration by arrival link. Relays could, but may keep no state for a query.
- Hashes are uniform, so junk fills every region alike, and a cap for each region caps honest files too.
- Junk whose holder has left looks exactly like a recording whose holder was arrested, which must be the last to go.
- Renewing a lease costs its size in traffic. But 100 Mbit/s for 180 days is 190 TB, a fifth of all quotas.

So seniority is the defence: a leased copy is never displaced. In the model, junk from 1% of the nodes that starts after the archive
has settled takes all free space within a day and no honest copy. Junk from the first hour leaves 99% of the files with a fast copy,
because first copies go first, but only 39% with three. Full mirrors then place nothing new. A real bound needs something that
strangers cannot make, such as publishers' signatures that mirror users choose to trust.

Checking a claimed copy by fetching a chunk was rejected: a liar relays the chunk from the holder, or keeps one copy and claims four.

## The store

Each copy is one self-describing file, and its header is written after a flush. So there is no index that a crash could leave
behind, and a change of search terms needs no migration. The price is 22 s of loading for 300,000 copies; a typical mirror has 1,000.
Descriptions stay on disk, and memory is about 190 bytes for each copy. Chunks are stored with their proofs, 3% more, which spares
a tree file and all hashing when they are served.

The 1 GiB that a mirror leaves free is why a full disk costs its user nothing: the capacity falls, and the ordinary eviction runs.

## Online times

Mirrors were meant to hide a holder's online times. They barely do: a friend who counts hits names one of four servers after three
days in 78% of the cases, against 88% for a sole holder. What remains is that a fast server need not have chosen the file. Only a
holder that stops answering would gain more, and then false claims could remove a recording.
