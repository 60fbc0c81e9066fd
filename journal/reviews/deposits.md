# A review of deposits for leaks and losses

The review was made by a model that had written none of the code. It listed the promises of the design and of `docs/internals/deposits.md`, read
the code against each, and tried them on running nodes. It also read the other changes since 12702c6 that bear on anonymity.

The transfer and the custodian held. Nearly all faults were at the publisher, where two rare events meet: its ledger is new, and
something then treats it as the whole truth. The randomized test had missed them, because it ends with `withdraw --missing` and a
release, and so compares only the final state and never what was offered too early. A second one now checks that after every fault.

## Findings

*Nodes* means that a test in `end_to_end/deposit_faults.rs` failed on real processes before the fix. The others were found by reading,
and each has a test there or in `deposit/tests`.

| | What happened | Seen on | Fix |
| --- | --- | --- | --- |
| Loss | After a restore or a damaged ledger, `deposit stop` and a change of custodian saw no missing files, and so would delete the only copies. | Nodes | Refused until the list is back, or the user gives it up |
| Loss | One damaged file with a 32-byte key made a custodian delete every deposit at its start. | Nodes | The key is stored twice. |
| Loss | An original that a crash had emptied counted as a new version, which deleted the good copy. | Nodes | An empty file replaces nothing. |
| Loss | `share remove` of a dead or moved disk deleted the only copies, although its help says that nothing is deleted. | Nodes | Refused, as `deposit stop` is |
| Loss | A backup kept a pending order to end a deposit, and a restore sent it although the user had returned to that custodian. | Nodes | An import drops such orders. |
| Loss | A refilled custodian offered nothing until the next connection or release, if a later file was sent first: the release came too early, and was not repeated. | Nodes | A commit repeats it. |
| Leak | A publisher that lost `custodian.vesna` and followed the error's advice served its whole library. | Nodes | The choice is stored twice. |
| Leak | A new custodian got everything as a backlog, and released the embargoed files at once. | Nodes | The ledger moves with its serials. |
| Leak | A lost ledger did the same, if nothing was released yet. | | A lost ledger has no backlog. |
| Leak | A superseded edition went on naming a withdrawn file, for up to a week. | Nodes | It is withdrawn with any file of its directory. |
| Leak | After a friendship was renewed, `deposit stop` never reached the custodian, and the status showed no former one. | Nodes | A custodian is found by its key. |
| Leak | A custodian that had become a fallback entry, as one whose identity runs twice does, still got new files. | Nodes | It gets only withdrawals. |
| Leak | The ledger was saved late, by 200 s for 10,000 files. After a crash, a file that was withdrawn or deleted was adopted and released, and the backlog was open again. | | It is saved before such a commit, and before a release. |
| Leak | A backlog file that fitted only after a larger quota released all waiting files with it. | | It follows the schedule. |
| Leak | `share remove` said "Stopped offering" while an offline custodian went on serving. | Nodes | The command and the page say so. |
| Denial | A depositor could hide another's edition or revocation, by depositing its content without the signature. | | A signed description is never dropped as a duplicate. |
| Leak | *Recent* turned into *drop* exactly 2 s after a query arrived, so repeated offers timed that arrival past the random hold. | | It changes on the grid of ticks, which summaries show anyway. |

Options that lost:

- *End* could carry the last known serial, and the custodian could refuse it. That also covers an old disk, but a serial that is merely
  unsaved would leave a deposit served while its publisher believes it deleted.
- An edited file could stay until its successor is released, as an edition does. But the edit may remove a name or a voice.
- Saving the ledger at each reading of the library is simpler, and rewrites it several times a second for as long as indexing lasts, even with the custodian offline.

## What held

| Promise | Evidence |
| --- | --- |
| A depositing publisher answers nobody | One gate, `Sources::get_served_library`, covers hits, chunks, collections, shards and shared downloads. It is set before the first link exists, and no message changes it. |
| A listener answers nobody | It subscribes to no scope. A cell without a ticket that the node issued, or for an unknown circuit, gets no reply. |
| A file counts only when verified and flushed | Each chunk is verified against the hash, the size is proved, and both descriptions and the directory are flushed before the report. |
| Kills, a full disk and a lower quota lose nothing | No refusal deletes a file, and withdrawals work while neither side can write. Of 40 files on real nodes, after 24 kills, an old disk and 6 withdrawals, the custodian had the other 34, and a stranger fetched each intact. |
| No friend exceeds its quota or touches another deposit | The footprint is reserved at *start*. Each deposit has its own store, and its key is bound to one custodian. |
| A custodian's disk and screen name no file, and its disk no publisher | Copies and descriptions are sealed, and the link of an ID is in memory only. |
| A deposit outlives its publisher and the friendship | A stranger fetched a signed series after both were gone. |
| Only the user changes entries | A claim moves only the choice among listed entries, within the measured rate and a budget of switches. Others' statuses trigger nothing. |
| Each query is answered once | The sender's own link cannot confirm a flood, as a relay or as a client. |
| The hit filter hides no file and holds no link | It only lowers a class, and is keyed by the route, so a copied label reads no count. |
| The hold shows no traffic of the node's own | The attainable rate comes from the relay's scheduler alone. One liar cannot set the reference, and two can only raise a hold to its cap. |
| The TCP port is silent | No byte is sent before a token opens. The token covers the whole record, and a used serial is refused. |

The last five rest on reading and on their authors' tests; the review ran no modified node against them.

## What stays

These are in the threat model's known limits. None was measured.

- Withdrawals, renames, edits and refills take effect at once, and so show that the publisher is online. Delaying a withdrawal is worse.
- A returning custodian releases its overdue batch before the publisher can withdraw from it.
- Any other change of a file's content deletes the deposited version, and an old disk's `deposit stop` deletes what it does not know.
- A disk or a backup from before the request serves the library, and so does a node that is told to go on without both files of its choice.
- The ledger names a deleted file until its withdrawal. Whoever has the publisher's identity controls the deposit.
- A depositor can rename another's unsigned file at their common custodian, if it has the content.
- Two friends of an entry can fake a flood, and the hit filter may show a searcher that a hit passes a given friend.
