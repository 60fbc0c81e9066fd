# Review and trial of version 3

A model-run review, by a model that wrote none of the protocol. It read the short routes, the group tickets, the lists and the batches against the invariants,
and then used real nodes. It wrote no new guesser. Each of its new tests was seen to fail, on the earlier binary or with a planted fault.

## What broke

### Long descriptions

Hits used to bound a description at 480 bytes. A list allowed 256 KiB, which LZ4 puts into two short pages if it repeats a word. Deliveries were paced by their number of
files, so the 4 MiB that a search accepts could all be parsed in one turn of the event loop. A stranger could thus stop a searcher's relay for seconds, and any friend
would see who had searched.

| Letters in a name | Terms and rank, slowest of nine patterns; one run of a development build on a loaded machine |
| --- | --- |
| 600 | 1.6 ms |
| 16,000 | 41 ms |
| 250,000 | 670 ms |

Now a description has at most 15,000 bytes, and deliveries are paced by their bytes of text. A hit for one description names at most one long page, so that
unfinished attempts cannot hold 512 KiB each. A forger can still cause pauses of up to about 40 ms, as a flood of forged hits can. What those show was not measured.

### Lookups without matches

A holder charged a list by the files in it. A request with an absent word walked up to 20,000 paths for free, and at a mirror every match of the whole store.
Pages went on building lists after the budget was spent. Now each lookup has that bound, is charged for the entries that it examines, and starts only within the budget.

One member can still spend a holder's budget for lists. A limit for each ticket would not help, since one query brings eight. The threat model has the row.
Repeating one request for a long page also stopped downloads by link, if their description needed a page. Long pages now leave a reserve to short ones.

### A collection that was created again

[The trial of restores](../trials/restores-and-box.md#a-removed-collection) left this open. The custodian remembers that the image's edition was released, and so took its
revision for a replacement.

| Option | Result |
| --- | --- |
| A removal ends the release of its editions | Rejected: the image may have an edition that was superseded before the removal. |
| A revision waits if the custodian has confirmed its predecessor's tombstone | Rejected: a slow ordinary withdrawal could then take a link offline. |
| **An edition that has left the manifest is erased, not signed again, if its collection was ever created again** | Chosen. The custodian keeps the newer editions, as after a restore. |

My first form failed its test. The withdrawal of the file was repeated before the merged manifest was saved, and the removals were checked only after that save.

## What held in the code

| Question | Answer |
| --- | --- |
| Can an honest hit take a wrong link? | No. The link's index is inside the encrypted block, and gets a new meaning only with a new salt. |
| Does a relay keep a link, or anything for over 60 s? | The filter names none: its checksum covers the query's ID and route, and is erased with its entry. A pending request names the link that was asked, and since [late deliveries](../late-delivery.md) also the next one, for 2 s at most. |
| Can a circuit change its file after access is granted? | No. Only the first open sets it, and counter 0 is refused. |
| Does a group have a root's, a hidden, a served, a withdrawn or an unreleased file? | No. Each open and each page looks up the current offer. |
| Is a search complete without a list that a hit has named? | No. A failed, deferred or refused list makes it incomplete. |

## What held on real nodes

The nodes formed lines of five or six in a private network namespace, and were driven through the CLI.

| Subject | Cases |
| --- | --- |
| A library | Two directories of one name, a root, hidden names, an excluded and a pending file: exactly the 76 offered files, and no hidden name. Names that were hidden later did not appear again. |
| Between a search and its fetch | A withdrawn, an edited, a deleted and a renamed file all failed, while their neighbours arrived. The next search lacked the four. Files in a root arrived after a relay's restart and another's rotation. |
| A custodian | Its list had the 20 released files and none of 6 waiting ones. A withdrawn and a missing file failed on the old ticket. |
| A collection | After a withdrawal, the link gave the other 29 episodes without a locator. The old edition was not found. |
| A friend of 0.2.1 | Both ends named the outdated one, for an existing friendship and for an invite in each direction. All connected after the upgrade. |
