# Feeding the manifest, and a custodian's disk

The rules of a deposit are in `vesna-deposit`. This note is about the decisions around them, in `vesna-store/src/deposit` and the importer.

## What `share remove` deletes

A command names a path, but a file below it may be missing, so that the custodian has its only copy.

| Option | Result |
| --- | --- |
| Delete every withdrawn hash | Removing the share of a dead disk destroys the archive. |
| Hash each local file first | Hours for a large share, during which the withdrawal waits |
| **Delete those whose file has its scanned size and times; hide the others** | One `stat` for each file, inside the command |

The library's state after the command says that a hash is excluded, and not whether its file was there. So the command writes one row
for the deposit in its own transaction. A kill before the manifest has it replays that row. Only hashes that a command *names* end a
tombstone: with all accepted hashes, `share add DIRECTORY` after the restore of an old backup would have published a withdrawn file.

## An absent disk

Release 0.2.1 created a substitute directory, and kept three records to reconcile the two: 616 lines. An empty mount point cannot be told
from a new disk, so the user now says which it is. Only `deposit accept` creates a deposit's directory, and without one the deposit is off.
The cost is one command after a lost disk. Copies carry no state, so whichever directory is mounted later is correct.

Each deposit has a key of its own. Deleting the deposit erases it, and so also ends the copies on a disk that is absent.

## The import

The old states are inside the copies, so a disk that is absent at the upgrade cannot be imported then. Refusing to start would take the
other deposits offline. The importer keeps the old retractions in one row, and reads that disk at the first start with it. A copy that
has missed a rename is withheld until the manifest arrives, instead of being renamed from the old sealed record.

## Wrong guesses

- The manifest's rows were first stored like any others. Without a passphrase, that put every file name in plain text into the custodian's
  database, which an existing test found. They are now sealed under the deposit's key.
- Only collections were assumed to have a history in the library. Earlier editions of a catalog then counted as offered, and blocked `deposit stop`.
- A walk shows a changed size at once, but an edit of equal size is unknown until it is hashed, and `deposit release` published the original.
  The command is now refused during that time.
