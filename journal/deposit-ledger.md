# What the ledger may delete

About thirty bugs of deposits had one cause. The ledger asked whether the library still shared a file, and had the custodian delete
it if not. A list that was not loaded, a disk that was not mounted and a reused name all gave that answer.

The ledger now asks what is *known* about a file that the library does not list, and only a command deletes.

| Known | The custodian |
| --- | --- |
| `share remove` or `collection remove` named it while the library had it, or `deposit withdraw` did | Deletes it |
| The restrictions withdraw its content | Deletes it. It only hides an adopted file, or one whose disk is absent. |
| Its successor is released, with its shards and any statement | Deletes the edition, and the shards that no other edition lists |
| It waits, and its successor adds nothing, or takes back an unreleased name | Deletes the edition |
| Its path or its identifier has other content, or the rules leave its path out | Hides it |
| It is gone from a disk that is there | Hides it, unless it is released |
| Its disk is absent, or nothing | Changes nothing |

Hiding is a commit with the serial that no release includes, so it works with a custodian of fb2d487. It is undone when the content
returns, which is why a path or an identifier may cause it, and may not cause a deletion.

A mark on each file of a removed share in the restrictions was rejected. It would give one commit point, but every user's disk would
then record what was once shared, and the mark would have to be cleared reliably when the file is shared again.

Both orders of upgrading were run on real nodes against fb2d487, with a missing file and a waiting edition. No file was lost. The
publisher that upgraded first hid an edited file at the old custodian, and recovered it after that one's upgrade. A publisher that has
not upgraded still has its bugs, since the custodian cannot tell its withdrawals from commands.
