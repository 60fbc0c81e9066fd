# The list of entries, invites and backups

## Who becomes an entry

**Problem.** Two new nodes must work with no further step, yet nothing but the user may choose an entry.

| Option | Verdict |
| --- | --- |
| The first two records of the friend list, computed at each change | Removing an arrested entry silently promotes the third friend. It served until the list was stored. |
| A flag on the link's record | Mutual invites make two records and then drop one, with its flag. |
| **Fingerprints, and a count of vacancies that only falls** | Chosen. The vacancy is taken in the same write as the friendship's keys, so a crash cannot separate them. |

The cost shows in scripts: a source whose first two friends are gone serves nothing until `entry add`. The disk tests hit exactly that.
The commands therefore name the remedy, but ask nothing, since scripts run in terminals too.

A suggestion needs an entry that is online to compare with. Otherwise the page would recommend whoever is always online, which is what an
informer would arrange.

## Confirming only what is stored

The link layer reported new keys before sending them, but the node ignored a failed save. It now puts the previous record back and
closes the link for 10 s. Redialing at once would spin at the round-trip rate for as long as the disk is full.

## Two invites under one name

Accepting a code under the name of an open invite was how two friends behind NATs connected, and also how two people were merged by
mistake. The node cannot tell which it is: it learns the acceptor's key only when the link is up, which is the thing that fails. So the
user says it, with `--same-person`. That breaks the old recipe in scripts, on purpose.

## Backups

| Against the return of a removed friend | Verdict |
| --- | --- |
| Tombstones | They are on the lost disk, and are a record of whom the user distrusted. |
| Tell the removed friend | An informer ignores it. |
| **Hold every imported friend until the user confirms it** | Chosen. Not one packet is sent before that. |

## One identity in two places

Counting reconnections or address changes would accuse every mobile line. A random number for each process, in the handshake, is exact:
a restart gives A, B, and only two live copies give A, B, A. The friend is reported and not dropped, since no remote event may change
the entries.
