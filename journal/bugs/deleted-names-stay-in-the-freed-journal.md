# Deleted names stayed in the blocks of SQLite's journal

**Found by** the design review of [the state database](../state-database.md).

**How it showed.** Without a passphrase, a withdrawn or deleted name was overwritten in the database, but stayed in the free blocks of the disk.

**Cause.** The rollback journal has each changed page as it was, and the commit only unlinks it.

**Fix.** The node keeps the journal open across the commit, and then overwrites it. The unlink is on disk by then, so no crash can meet a half-erased journal.

**Cost.** One more flush for each commit without a passphrase. Windows, a rollback, a crash just after the commit, and a disk that does not write in place still leave such blocks.

**Test.** `journal_is_overwritten_before_its_blocks_are_freed`.
