# A mirror of the whole archive exceeds its target for memory (open)

**Found by** an extrapolation from [400,000 copies](../stored-copies-in-memory.md), and then measured on a real node with 3 million.

**Set-up.** The copies of the benchmark `copy_store` were written directly into a stopped mirror's directory on tmpfs, and a second node published their catalog, in 17,700 shards and index nodes. To fit, each file
kept only its description, so the mirror's verification found up to 7,200 of them damaged during the run. It was one run of a development build, at a load average of 80 to 140 on 32 cores.

| Step | Resident memory | CPU time so far |
| --- | --- | --- |
| The copies are loaded | 651 MB, of which 35 are the program | 793 s |
| It follows the catalog, and has no shard yet | 3.4 GB at the peak | 927 s |
| Every copy is listed | 3.3 GB, after a peak of 3.6 | 1,507 s |

The slowest of about a hundred requests for the mirror's status took 28 ms. A restart with the stored list was not measured, so the 0.9 GB of that case is still a sum.

**Causes.** Queries are answered from memory, at 205 bytes for each copy. And a review holds the whole description of every copy that is not settled, at about 900 bytes, which is every copy while the list is missing.
The allocator then keeps that memory.

**Fix.** None was attempted. The first needs an index on the disk. For the second, a review could count an offered, unlisted recording as settled while no rule may evict or hide it. That changes the input of
the rules that delete copies, and so needs their model tests extended first.

**Test.** `known_issue_copies_of_the_whole_archive_exceed_the_memory_target`, for the first cause. The second has none.
