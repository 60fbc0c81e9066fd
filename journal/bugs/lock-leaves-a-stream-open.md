# A lock left a command's stream open

**Found by** the review of [an earlier fix](lock-leaves-the-terminal-open.md).

**How it showed.** With a passphrase, a search or an event stream that a command had opened went on printing names after **Lock this page**.

**Cause.** The guard ended only the responses to browsers. `listen` had a check of its own.

**Fix.** The guard aborts every streamed response at such a lock, and that check is gone. An abort, unlike an end, is never taken for a complete result. The command says that the node was locked.

**Not changed.** `wipe --downloads` must work without the passphrase, so a locked node still lists the completed downloads to the owner's token. Those files are not encrypted,
and whoever can read that token can also delete the data directory.

**Cost.** The lock interrupts a running command as Ctrl-C would.

**Test.** `lock_ends_a_stream_that_a_command_opened_before_it`.
