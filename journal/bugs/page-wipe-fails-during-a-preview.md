# The page's wipe fails during a preview

**Found by** an independent test of the clients.

**Symptom.** The wipe answered 500 and the node exited. The keys were overwritten, and the unfinished downloads stayed.

**Cause.** The preview's thread had a clone of the data directory, and so its lock. The shutdown neither cancelled nor joined it.

**Fix.** A stopped node closes its directory, whoever has a clone, and a preview ends with the library or its client. See [the node's
lifetime](../node-lifetime.md).

**Cost.** A stop waits up to 5 s for a command that a disk holds up.

**Test.** `urgent_commands::preview_that_compares_copies_blocks_no_urgent_command`.
