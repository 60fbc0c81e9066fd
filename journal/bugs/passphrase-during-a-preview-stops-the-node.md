# A new passphrase during a preview stops the node

**Found by** an independent test of the clients.

**Symptom.** The request got `locked`, no passphrase was set, and the process exited with status 0.

**Cause.** The preview kept the lock of the stopped node's directory, so the encryption and the restart failed.

**Fix.** A stopped node closes its directory. See [the node's lifetime](../node-lifetime.md).

**Cost.** None.

**Test.** `urgent_commands::preview_that_compares_copies_blocks_no_urgent_command`.
