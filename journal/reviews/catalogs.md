# Review of editions, catalogs and mirrors

A model that had written none of this code listed the promises of `collections.md`, `publishers.md`, `catalogs.md` and `mirrors.md`,
read the code, and tried them on nodes on loopback. Each finding has a test that failed before its fix. *Nodes* means real processes
(`end_to_end` `catalog_integrity` and `edition_integrity`), and *unit* the policy in virtual time or the store alone.

The signatures were checked everywhere. Most faults had one of two other causes: **a claimed size made a lasting decision**, as it had
with surveys, or **a valid signature was taken for the right one**, although any key can announce any hash, and old signatures stay valid.

## Losses

| Promise | What happened | Fix | Test |
| --- | --- | --- | --- |
| A seized key displaces no copy | The capacity was the free space plus the copies, partial ones in full, so each reservation made room for the next. With a quota above the disk's space, 8 listed files of 50 MB displaced **10 of 10** recordings from a real mirror on a tmpfs. With the fix, none. | Only written chunks count. | Unit, and that run |
| Nothing is evicted for bytes that have not arrived | A lower quota deleted 18 of 30 copies of 12702c6 for a partial copy with one chunk. | Partial copies go first. | Unit |
| Old copies stay | A lower quota deleted 5 of 10, and kept copies that the catalog places elsewhere. | They go last among the unlisted. | Unit |
| Priority takes 15% | Expired copies leave at 5% a month. After 40 additions with `--priority`, each of 1% of the planned size, they were 86 of 98 copies, and 12 were listed. No attacker is needed. | See below: 50 and 47. | Unit |
| Only the catalog's key removes copies | A nightly link can claim 10,000 files of 64 GiB. Beyond the planned size, every mirror's share shrinks, and its copies become unlisted. One claim took a catalog of 0.1 GB to 60 GB. | An addition beyond the planned size is refused. | Nodes |
| The last good edition can be restored | On a full mirror, a seized key's further editions evicted it or its shards. | The latest arrivals go first. | Unit |
| A restored maintainer loses nothing | A backup starts with no friend, so `catalog create` found no catalog, and signed an empty one with a winning serial. An old copy of a data directory signed its old list. | A moved key must be online, and find nothing newer. | Nodes |
| `mirror purge --unlisted` after changing catalogs | Before the new catalog was found, it deleted everything, and the status proposed it. | It is refused until then. | Nodes |
| Signed collections carry over | `catalog add HASH` listed an edition as unsigned unless its stable link named it. A holder of 12702c6 does not answer for that link. | The hit's announcement is used. | Nodes |
| 1 GiB stays free | If the capacity rose and then fell, the mirror did not react until its next review, 4 hours apart. | It tracks the greatest capacity. | Unit |

## Forgeries and replays

| Promise | What happened | Fix | Test |
| --- | --- | --- | --- |
| Followers learn of a redirect after an arrest | One that saw the working key's revocation first never polled again. The guide publishes them in that order. The test expected no polls, and was wrong. | Revoked links are polled. A revoked root causes no flood. | Unit |
| A revoked edition is not verified | Fetched through another key's link, it stayed verified, since that link's resolution stood in for its own. `get HASH` also printed the mark before the lookup. | The resolution must be the edition's own, and the mark waits for it: 8 s more for a known publisher's hash link. | Nodes |
| A member cannot make mirrors store anything | With the publisher offline, a replayed edition got a retracted episode listed. With a revocation's holder offline, the revoked key got 3 files listed. | `catalog add` resolves against what the catalog lists. | Nodes |
| Mirrors serve a revocation | Its hash follows from the public key. Listed first as `1.mp3`, it kept that name. A seized key could also sign a statement whose hash or size no node can serve. | A confirmed announcement replaces any description. Impossible ones are refused. | Unit |
| A member cannot end a search | One hit under a key of small order made `vesna search` exit with a decoding error. | Stored links skip the check for typing errors. | Nodes |
| A redirect reaches mirrors | After a revocation, every mirror offered the old redirect. 9,000 hits would exceed the 8,192 that a query opens (calculated). | They offer only the revocation. | Unit |
| A mirror in a quiet network polls within a minute | The interval was drawn once, from the query rate at the last poll. 20 searches a second during those 8 s delayed the next by about an hour (calculated). The mirror's own burst failed an existing test in 1 of 16 runs. | The deadline follows the current rate. An entry that reports a low one can so bring a poll forward. | Nodes |

## Leaks

| Promise | What happened | Fix | Test |
| --- | --- | --- | --- |
| A collection cannot find out which files you have | One that the mirror stored counted as the user's own, and took its members from earlier downloads, without a locator. Any listed publisher could test a mirror's user. | Its members come from the mirror or the network. | Nodes |
| A key links only what it signs | `publisher import --replace` and `redirect`, as in the guide, signed the colleague's own programmes with the arrested publisher's new key. | Only the editions of the redirected links are signed again. | Nodes |

## Titles and links

A directory named in NFD gave another link than the same title typed on a keyboard, so a colleague's editions never reached the
listeners. `vesna:KEY/Вечерний%20эфир`, as browsers show it, was refused, and `vesna:KEY/Radio archive` silently named `Radio`. Titles are
now normalized, and both forms are read. A line break in a last Latin word still cuts a title, since the format has no terminator.

## Space for priority files

| Option | Verdict |
| --- | --- |
| Delete expired copies at once, or when space is needed | A seized key would erase 15% without a grace period. |
| Count them toward the 15% | Ordinary shards would always fit. But a young catalog would renew only a twentieth of its priority files a month, on empty disks. |
| Reserve half of what ordinary shards may yet take | Chosen. |

The first test expected no missing file, which the reserve does not guarantee: that mirror's weights had drawn more than 42% of its quota
from 40% of the catalog, and one file waited. The test now asserts the reserve. The flow-level model has no priorities, so this rule
has not been measured at scale.

## Found sound

Run on seven real nodes, with the guides' commands and a Cyrillic title of 160 bytes that has `/`, `:` and quotation marks:

- A first link, pasted across quoted lines, fetched the newest episode, verified and identical, from a mirror, through a redirect,
  after the publisher and the maintainer were killed. So did the stable link of a collection that a running 12702c6 node had signed.
- After the steps for an arrest, with only the thief and the mirror online, the link named the colleague's edition, and the thief's was
  shown as revoked.

On three more, three kills during copying lost nothing. A lower quota and a full disk deleted copies as documented, and copying resumed
afterwards. The existing tests of forged, replayed and withheld editions, old backups, signed directories and the page pass.

By reading: a mirror takes nothing from a hit but its route, no count removes a copy, the decoders of catalogs and shards are bounded,
a withheld or malformed shard keeps its predecessor in force, and no edition touches a library or a deposit.

## Limits that stay

These are by reading, and are in the manual.

- A seized catalog key can hide all earlier copies of a mirror that is less than 5% full, by filling it first. It can rename all copies
  of 12702c6, and displace the last good edition from mirrors below about 20 GB.
- A withdrawal has no precedence on a mirror that no longer takes the file's shard, as after an expired priority.
- A nightly link's key can fill the planned size, and list another's file under a false name or size first.
- A search marks a known publisher's edition by what the node already knows.
- A maintainer's restored disk image is not noticed, nor is a moved key once it has signed anything.

Not tried: Windows, macOS, power loss, and more than one mirror on real nodes.
