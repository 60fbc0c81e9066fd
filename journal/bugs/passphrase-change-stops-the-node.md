# A change of the passphrase stopped the node, and reported only a failure

**Found by** an independent test of the [renewal of the master key](old-passphrase-opens-later-data.md), which caused it.

**Symptom.** With the address in `listen` gone or the download disk read-only, `vesna passphrase` failed with an error about that, and the node exited with 0. The new passphrase was in effect all the same.

**Cause.** The request stopped the node without checking that it could start again, and returned the error of the start as its own.

**Fix.** It first checks the address and the download directory. If one is unusable, the node keeps running: a change succeeds, and a first passphrase is refused. If the restart fails anyway, the error says that the new passphrase is in effect, and the node exits with a failure.

**Cost.** Without the restart, the old master key stays until the next start, as on a full disk.

**Tests.** `secrets::passphrase_change_does_not_stop_a_node_that_could_not_restart` and `secrets::failed_restart_reports_that_the_new_passphrase_is_in_effect`.
