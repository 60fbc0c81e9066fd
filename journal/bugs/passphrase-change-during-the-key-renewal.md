# A change of the passphrase during the renewal of the master key destroyed the node

**Found by** an independent test of the [renewal of the master key](old-passphrase-opens-later-data.md), which caused it.

**Symptom.** `vesna passphrase` ran while `vesna unlock` moved the renewed files into place. It wrote the old master key over the new one, so that nothing opened the node, or its confirmed change was undone.

**Cause.** The move deleted the lock file of the passphrase, which the renewal held. The command created and locked another.

**Fix.** The move leaves the lock file. A change is refused while a committed replacement is not in place, as after a crash. A restore takes the same lock for its commit; that race has no test.

**Cost.** None.

**Tests.** `replacement_keeps_the_passphrase_locked` and `passphrase_does_not_change_until_a_committed_copy_is_in_place` in `vesna-store`.
