# A restore that failed had destroyed the node

**Found by** independent tests of the clients and of the operator's tools.

**Symptom.** The page's restore answered with an error, and the identity was gone or the node could not start. The triggers were a running preview, a read-only disk of `mirror/`, a backup with `lan_discovery` on a computer with a proxy, and an address that the computer lacked.

**Cause.** The wipe came before the lock, the validation and every write.

**Fix.** [A restore commits by one rename](../restore-by-rename.md). It first validates the settings with the running node's own function, and binds the address. After a failure, the former node starts again with the key that it had. A taken port has its own message, whose advice works.

**Cost.** The disk needs space for both states.

**Test.** `backup::replacement::refused_or_failed_restore_leaves_the_node_running`, and the two tests of the page in `backup::crash_points`.
