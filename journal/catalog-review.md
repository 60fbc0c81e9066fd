# A catalog follows its maintainer's library by a decision

[A later design](catalog-review-without-origins.md) has replaced the rows that this one describes.

## Problem

Two leaks were open. After `share remove`, the user's own catalog still listed the file, and mirrors served it. And a catalog kept a collection's replaced
title as a directory name, even one that was never released. Both had one cause: an entry was copied from the library once, and never compared again.
So the same held for an exclusion, an edit, a rename, hidden directory names, a removed collection, an earlier edition that names a withdrawn episode, and a restored
catalog. The worst was a rename before the release: the custodian then published the recording as `Anonymous.mp3`, and the catalog as `Ivanov.mp3`.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Unlist whatever is withdrawn | Every mirror deletes a recording that the user may only have stopped serving. |
| Derive all names from the library at each signing | It overrides the names that an editor chose with `--files`, and publishes the layout of the editor's disk. A moved directory would use up the mirrors' 5% for 30 days, which a withdrawal may need. A waiting edition is released without another signing. |
| Derive only the unreleased names | A released name that the user has hidden stays without a word. |
| Refuse the withdrawal until the user has chosen | Signing needs an online entry and 8 s, and a withdrawal is urgent. |
| A question in each withdrawing command | There are seven, a closed dialog would lose it, and a restore is no withdrawal. |
| **One function compares the catalog with the library, and the user decides on its result** | Chosen. |

## The rule

An entry is *outdated* if its content is excluded, or if it had its path from the library and the library no longer gives it that. A file that is only missing
from the disk is not: an editor need not keep what the catalog lists. The user applies the change, which unlists or renames, or keeps the entry. Until then a withdrawal
exits with status 1, `status` and the page warn, and a custodian releases no edition of that catalog while a path is outdated.

- Whether an entry had its path from the library cannot be seen later, so a row records it: a digest of the path, the title, and for a collection each member.
  A review creates the rows of a restored or an older catalog.
- The choice to keep an excluded file is a field of its exclusion. So it ends when the file is shared again, and the next withdrawal asks again.
- `catalog remove` of a collection whose title was replaced moves its files too. The user has named the title's removal.
- A file that is added again has its name in the library, and no longer that with which it was removed.
- A rename changes the entry in its shard. Removing and adding it would move it to mirrors that lack it.

[A later trial](trials/catalog-review.md) found entries without a row, and changed when one is stored.

## Limits

- A collection that was listed and replaced before its row existed is not known to be the user's.
- Applying unlists the editions that name a withdrawn file, and does not list their successor, which may have files that the user has not named.
- The review reads every shard after each change of the catalog or of the library.
- With a custodian, a kept file that was withdrawn withholds each later version of its shard, as it did before.

## Trial

A model ran these on real nodes on loopback, with the three fixes that nobody had tried.

| Tried | Result |
| --- | --- |
| Two new titles and a renamed directory before the release; a dropped episode that is then withdrawn; Delete of a listed download | Neither a search nor Browse showed an old name. The removed collection's title stayed in `catalogs.vesna`, which is fixed. |
| `publish --at` with clocks that are 5 minutes, 11 minutes and a day behind, or a day ahead; without a friend; with a friend that is ahead | As documented. If one of two friends is as far behind as the publisher, the time is accepted. |
| A partial mirror of 200 shards whose quota grows, and which is killed meanwhile | It sent 190 locators for the 176 missing shards. A mirror that was whole from its start sent 18 in all. |

With 520,000 entries, of which 20,000 are own files, `share remove` of one took 2.1 s with its review, and `status` then 0.1 s. After a rename of all 20,000, `status` took
0.5 s and `--apply` 2.0 s. That is one run of a debug build without friends, with its data in memory, on a loaded machine.
