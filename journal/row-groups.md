# Hiding the tables of an encrypted database

## Problem

With a passphrase, `SELECT name, count(*) FROM rows GROUP BY name` still showed that the owner publishes through a custodian, and how many recordings they share and have withdrawn.
Lengths told the same: a withdrawn path had 65 bytes, a shared file about 225, and a deposited one up to 2,554.

## Options

Only the last was built.

| Option | Why not, or what it costs |
| --- | --- |
| A keyed hash of each table's name | The counts stay, and the lengths of the rows name the tables. |
| 64 hashed names for each table | It hides small tables. Two of 5,000 rows each still show as 128 full buckets. |
| Encrypted pages | The best result, but it needs SQLCipher, whose OpenSSL is banned, or a VFS with `unsafe` code and its own file locks. The wipe would have to copy the whole file before it destroys the key. |
| Unlinkable parts of one length | It would hide long rows too, but the salvage of a damaged file would have to keep every part in memory to join them. |
| **One group of rows, padded to whole parts of 928 bytes** | An index in memory, and more disk space. |

## Decisions

- **The seal names the table.** The ID is a keyed hash of the table and the key, so the tables are interleaved. The start already opens every row, and now keeps each table's IDs.
  That index may have deleted rows, so a rollback needs no undo.
- **Four bytes of the ID tell the table** to whoever has the key. A damaged row therefore still counts as a loss in its own table only.
- **The wipe's tables have a second group.** The wipe reads them before it destroys the key, and gets the passphrase afterwards. Reading all rows would delay that, or exhaust a small box's memory.
- **Both layouts are read, and a write deletes the old row.** The start moves old rows in transactions of 4,096, and stops before the disk is full. A crash or a read-only disk only defers the rest.

## Cost

An encrypted row takes at least 928 bytes on disk instead of 65 to 700, and about 25 bytes of memory. A backup decrypts the whole group for each read. A lost *page* of an encrypted
database may have held any table, so it has the strictest [effect](damaged-rows.md).

One run each, with 20,000 shared files and a passphrase, in debug builds on 32 cores at a load average of about 70. A million files were not measured.

| | Start | `state.vesna` |
| --- | --- | --- |
| 0.3.0 | 1.4 s | 5.8 MB |
| The start that moves the rows | 9.2 s | 23.2 MB |
| The next start | 2.2 s | 23.2 MB |
