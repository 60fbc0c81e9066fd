# What a damaged row costs

**Problem.** One flipped bit in any row, even a playback position, kept the node from starting. The only remedy deleted the database, with every withdrawal. Salvage had been rejected, because
a lost row may be a withdrawal.

**Rule.** A damaged row costs itself, and whatever it may have kept private. The node offers a subset of what it did, and deletes nothing for lack of a row. `database_damage.rs` gives each table its role,
and [the storage page](../docs/internals/storage.md#damage) lists the effects.

| Option | Verdict |
| --- | --- |
| Skip bad rows in each reader | Rejected. A damaged name or ID hides a row from SQL without an error, a bad page ends a scan, and each reader would decide alone what a loss means. |
| SQLite's recovery extension | The bundled library lacks it. It also does not say which tables have lost rows, so every damage would make the whole library pending. |
| Try each bit against the seal | Rejected. It repairs one flipped bit, and disks lose whole sectors. |
| Walk the pages, and rebuild | Chosen. The file has one b-tree, and each row has its table and its key under its seal, so the parser needs no trust. The order of the keys bounds what a gap has held. |

**Three losses that would have destroyed more.** Each needed a change of the remaining rows.

- An entry without its share counts as withdrawn, and a collection without one is signed again without those files, which leaves no list. So the entries are forgotten, and the collections are detached, as after a restore.
- A partial download without its request is deleted at the start. The row for a lost database now covers a lost request too.
- A deposit's account says that the deposit is closed. With a new account and the old rows, the custodian would serve it again. So the rows go with their account, and the copies stay hidden.

**Documents.** Nothing can be salvaged from one seal, so the five documents that stop the node have a copy. It is written after its document, and deleted if that fails. The opposite order, which the mirror's
key uses, would let a full disk refuse the removal of a friend, or leave a refused change in the copy. A missing document stays an error: moving it away is the documented way to start without it.

**Costs.** A save of the friends takes four flushes instead of two. The damaged file keeps rows that are deleted later, until the user deletes it; the warning lasts as long. A second damage replaces that file.

**Limits.**

- A greater version in SQLite's header, which is one byte, cannot be told from a newer release's database, and is refused as one.
- A file without any intact row may be another node's or under another key, so it stays an error. So do a damaged `passphrase.vesna` and an incomplete `config.toml`, whose defaults would bypass a proxy.
- A lost `library_key` makes all stored withdrawals unreadable. Every file is then pending, and the user must name them again.
- Damage that happens while the node runs fails the commands that meet it, until the next start.
