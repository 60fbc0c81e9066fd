# Adding a passphrase locked out a node with a subdirectory on another disk

**Found by** an independent test of the operator's tools.

**Symptom.** With `partial/` or `trees/` linked to another disk, the command failed after its commit, and so did every start.

**Cause.** The encrypted files were put in place by a rename.

**Fix.** They are copied where a rename crosses disks. A directory in that state now opens again.

**Cost.** None.

**Test.** `operator::passphrase_is_added_while_a_subdirectory_is_on_another_disk`. Before, the command failed.
