# Catalogs

## Why surveys lost

[Surveys](mirrors.md) needed no maintainer, and were fast: three copies of nearly every file within a day. Commit 0bfed01 is the last that
has them. Every decision in them rested on strangers' hits, and a review showed what one member could do with that:

| With surveys | Cause |
| --- | --- |
| 10 of 10 last copies deleted within a minute, without uploading a byte | A count shortened a lease, and claimed sizes caused evictions. |
| 8 of 8 recordings renamed, by two hits each | Names were voted on. |
| 3,000 junk files became 10,600 copies, and 9 of 20 searches then found a real one | Anything was copied. |
| A file that was shared by mistake stayed for good | Nobody could withdraw. |
| With no attacker, mirrors that were online 30% or 60% of the time were full of surplus in 3 days | An offline copy counted as lost. |

Commit 0f179e0 stopped the first by never evicting one copy for another. The rest have no local fix, since hits cost nothing. So a mirror now
stores only what a key that its user chose has listed. The price: somebody must maintain the list, an unlisted file has only its
holders, and each copy costs a flood, where a survey covered 64 files. Part-time mirrors settle in 12 to 24 days.

## Placement

A daily model of 9,000 mirrors with a mean life of a year, online 60% of the time, a year after all first holders have left:

| Option | Fetchable | Lost | Lost, of shards with false hits |
| --- | --- | --- | --- |
| Secret weights only | 97.4% | 1.0% | 1.0% |
| Counts only | 99.6% | 0% | 100% |
| **75% by weight, 25% by counts** | 99.4% | 0.002% | 3.6% |
| 50% by weight | | | 13% |

Priority shards then took 15% from the share by weight, so false hits now cost more than in the third row. That was not modelled again.
A weight for each file would make every mirror fetch the whole list. Erasure coding halves the space, but a fetch would need 8 sources, and a
content hash cannot verify a fragment.

## Decisions made while building it

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a shard is | A format of its own, in the protocol crate | An unsigned collection has no tags, so it could not carry an edition's announcement, and refuses two files with one path. |
| How a file gets priority | It is repeated in a priority shard. | A flag on its own shard would promote 45 unrelated files. |
| How a removal is undone | The shard keeps a fingerprint, and the file returns to that shard. | Appended to the newest shard, it would go to mirrors that lack it, while those that have it hide and delete it. |
| Whether adding a collection undoes a withdrawal | No | The next nightly script would publish the mistake again. |
| What a removal needs | The new version of the shard, read in full | If the catalog's entry sufficed, withholding a shard would unlist its files. |
| Replaced editions and shards | Offered by hash for 30 days | Deleting them would let one empty edition destroy the list itself. |
| How a partial copy resumes | Its chunks are those that decrypt. | A bitmap can disagree with the file after a power loss. |
| The zeros before a copy's last chunk | The size is signed, so a copy starts at its first chunk. | Storing the last chunk first needed a second layout. |
| A file's name from its link | Only if all hits agree | A vote is what failed before. |
| The interval between polls | 10 s times the square of (1 + the query rate), up to 6 hours | A fixed 6 hours makes a network of five nodes look broken. |

[A review](reviews/catalogs.md) found further faults.

## What went wrong

**Probes starved the copies.** Repair first probed on its own timer. Its floods count toward the rate by which mirrors pace themselves, so
they took the budget. Probes now wait for the copies, and pay the same pace. `vesna-sim mirror-model`, online 60% of the time:

| | Quota used on day 2 | On day 4 | Floods a second, to day 2 |
| --- | --- | --- | --- |
| Probes on a timer | 4% | 16% | 80 |
| Probes after copies | 22% | 48% | 41 |

**1.7% of the files never got a copy** in those first runs. With about 4 copies by weight, 2% of the shards have none, and repair skips a
shard without hits. The model's maintainer did not answer probes. With its hit, every file gets a copy. So a maintainer must stay online until
repair has run, and `catalog restore` has `--drop-missing`.

**Renames used up the budget before a withdrawal arrived,** because shards arrive one at a time. They now wait for all selected shards.

**Small catalogs had too many shards.** At a 1,024th of the planned size, 1,800 small files made 900 shards, and six real mirrors made 362
copies in 240 s. At a 256th, three mirrors each copied all of 900 files in 231 s. A mirror makes about 4 small copies a second, since 16 run
at once and each waits for a locator.

**One copy in each mirror was too much at the peak.** The scenario is `peak --nodes 200 --mirrors replicated --settle-s 60`, seeds 1 to 3,
in which only 300 files are listed. Nobody fetches those, they have the sizes of recordings, and the quotas hold 6.9 copies of them. So the
peak begins while all 45 mirrors copy, and no copy helps a fetch. The control lists nothing. The loss is the mean logarithm of the ratio of
112 paired rates:

| When the peak begins | Loss | By seed | Median, Mbit/s (control: 11.0) |
| --- | --- | --- | --- |
| Each mirror keeps one running copy | 9.4% ± 2.6% | 9%, 14%, 5% | 10.3 |
| All are interrupted, and starts follow the pace | 3.0% ± 2.0% | 2%, 4%, 2% | 10.3 |

The runs last 150 s, which is less than a copy from a weak holder takes, so a long peak may cost more. The change did not slow filling in
the model.

## Known limits

- The 5% is of what is stored, so a seized key that first fills the free quota enlarges it.
- A mirror that is the only holder of a listed file does not copy it from its own library, and waits for another mirror's copy.
- A maintainer's node keeps the index of the last changed catalog in memory until it stops.
- Files that are listed from a collection have no tags in their hits, since a collection has none.
