# Mirrors at full size

## The problem

A stress test of 0.2.1 measured 27, 81 and 259 CPU-s at 78,000, 133,000 and 234,000 listed files, a stall of 1.1 s and 1.9 kB of memory for each
listed file. Every arriving shard rebuilt the whole listing on the event loop, and a limit of 32 MiB of shards hid the rest. The archive has 3 million
files in 65,000 shards.

## The review

| Option | Result |
| --- | --- |
| Compact types, the same algorithm | Not built. A listing, a snapshot of the copies and the store's index at 50 to 60 bytes each, with two listings alive, come to over 600 MB (calculated). |
| Steps of bounded length on the loop | Not built. The work on 65,000 shards alone is many passes over ordered maps, and each rule would become a resumable state machine. |
| **One blocking task on the thread that writes the copies** | Chosen. The rules of removal are unchanged, and see only the copies on which they may act. |

- A file whose copy is offered as listed is *settled*: the listing keeps 8 bytes of a keyed hash and its rank, and the removal budget gets the
  sum of such footprints by generation. Before an eviction, the last ranks that cover the excess are treated as unsettled.
- Missing files beyond 16,384 stay in their shards, and a refill reads the next shards only. A first plan refilled by whole reviews: 128 of them.
- After a review, arrivals cause no other for 0.1 ms for each listed file. At a steady rate of shards, the listing then grows by a factor between reviews.
- The state stays in its two documents. It is 200 bytes for each shard, and a large mirror saves it less often. Moving it would have needed an importer and gained nothing here.
- **A wrong guess:** that the count of copies could be read live while the policy's state was lent out. For one tick, a newly announced edition counted as a file, and ten end-to-end tests failed.

**The goal of 300 MB is not met for stored copies.** A query is answered on the event loop from memory, so each copy keeps its texts and its search
terms there. One allocation for the six texts was cheap to build. Less needs the descriptions and the term index on disk, and an asynchronous answer to queries.
[The manual](../docs/internals/catalogs.md#a-mirror-of-the-whole-archive) has the figures. Dropping the empty descriptions of shards from the listing lowered the
simulated peak at 3 million files from 347 to 323 MB. The copies [were packed later](stored-copies-in-memory.md).

## The import

An automatic import from the library [had defeated withdrawals](bugs/own-mirror-serves-withdrawn-library-file.md), so it is a command, and skips withdrawn hashes, [pending files and downloads](trials/mirrors.md).
A copy is staged in a file of its own outside the index, and adopted by the writing thread, so it cannot collide with a fetch of the same file or hold up a withdrawal.
The policy is asked before the write and again at the adoption. A hash cannot tell a damaged file from an unlisted one, so names and sizes decide what is reported, and never what is stored.

## The health check

Counting hits for a shard's own hash, as repair does, would show 300,000 hashes that exist nowhere as healthy, since mirrors offer the shard. So it samples files.
The lowest count stands for the shard: a mean would hide a lost file. Results are not stored, so there is nothing new to seize or wipe.

| Who | Can |
| --- | --- |
| A lying holder, or any member who has read the catalog | Raise any count without limit, with fresh tickets. A repeated hit counts once. It cannot know the sample in advance, and no count causes a deletion or a copy. |
| A relay that withholds | Lower the counts of holders behind it |
| The entry | See the locators, and so guess that its client maintains the catalog |
| Any member | Match the locators against the catalog, and see that it is being sampled. Unreleased shards are left out for that reason. |

Fetching one chunk of each sample would prove one copy, but not a count, and was not built. The wire is unchanged.
