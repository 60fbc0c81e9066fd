# The state database

## Problem

0.2.1 kept its decisions in 34 files: sealed JSON documents, two logs, five duplicates and two reserves. A command that touched two of them
could be interrupted between them, and each could be lost or restored alone. Much of the deposit and download code existed to reconcile
such states, and each document was rewritten whole, so one change in a large library cost time in proportion to the library.

## Options

The figures are those of the design review's prototype, with 100,000 rows of 300 bytes.

| Option | Result |
| --- | --- |
| One more append-only log | No new dependency, but compaction, torn tails and the erasure of old records are our code again. A withdrawn name stays on disk until a rewrite. |
| redb | It kept all 100 of 100 deleted rows in its file. |
| SQLCipher | It needs OpenSSL, which `deny.toml` bans. |
| **SQLite as a sealed map** | It kept none of the 100 deleted rows. 1.1 MB of binary, 1.6 MB of memory, 35 ms to load, 1.7 ms for a commit. |

## Decisions

- **SQLite sees no data.** A row is a table's name, a keyed hash of the key, and the key and value sealed by the directory's cipher. With a
  passphrase, a seized file shows the number and the lengths of each table's rows, as the documents' sizes did ([since hidden](row-groups.md)). There are no queries: state is in memory.
- **JSON, not postcard.** The rows are about twice as long. But postcard is not self-describing, so a `skip_serializing_if` or a new field
  silently changes what old rows mean. With JSON, a field with a default is a migration that needs no code.
- **No row ID.** A table with one is stored in the order of insertion, which would show in which order files were accepted or deposited.
  A transaction is sorted by keyed hash, so a large one still writes each page once.
- **A long value is stored in parts of 16 KiB.** Without a row ID, a search reads the whole of each record that it compares. With a collection of 10,000 files
  in the database, that took a quarter of an import's CPU time. A second table for long values would be searched by each write too.
- **A rollback journal, `secure_delete`, and `synchronous = EXTRA`.** A write-ahead log keeps old rows. `FULL` does not flush the deletion of the
  journal, so a power loss could undo a confirmed withdrawal. The journal [is overwritten after the commit](bugs/deleted-names-stay-in-the-freed-journal.md).
  The bundled SQLite matters: after random writes to this schema, 3.40.1 kept bytes of up to 22 deleted or replaced rows in pages that it had rebuilt, and 3.55.0 of none.
- **Every row is verified at the start.** A flipped bit in a table's name or in a key moves a row out of its range without any error from
  SQLite, and a lost exclusion publishes a file. So the start runs `integrity_check` and opens each seal. This doubles the time to load.
  What follows a failure is in [damaged rows](damaged-rows.md). A file that is truncated to nothing is a valid empty database to
  SQLite, so the marker `state.required.vesna` turns that into an error too.
- **One reserve of 256 KiB.** A commit needs new blocks for its journal. After any I/O error it frees the reserve and tries once more, and then
  takes back what is left. A transaction of more than about 50 rows can still fail on a full disk, and says so.

## What stays outside

The identity, the friends and the route keys stay files: the wipe overwrites the small secrets first, and the keys are overwritten in place.
The mirror's own state stays in its documents for now. The month's traffic moved in. The plan had been two preallocated slots for it, like
the route keys, but the reserve gives the same result on a full disk without a second format.

## A disk that refuses writes

A mirror used to buffer editions in memory and in a fallback document when its disk refused them, so that it could go on serving and still
apply withdrawals. It still lost one if both disks refused writes. Now it offers nothing from the first failed write until a probe and all
pending changes succeed. That removes 250 lines, and costs the availability of a read-only mirror. I first removed the record of unwritten
hides as well. A store test showed that a copy would then be offered again after a repair and a restart, so that record stays, as a table.

Likewise the wipe no longer tracks which mount points may hide files, with three kinds of marker that missed a kill at the wrong moment. It
names every mounted subdirectory.

## A restore over a node that cannot be read

The plan was to rename the old data directory. That would keep an unencrypted or seizable copy of everything after a command that reads as
*replace*, and it cannot move a mounted `deposits/`. Instead the restore is refused if the files suggest a deposit or a publishing key.
Only the wipe destroys those.
