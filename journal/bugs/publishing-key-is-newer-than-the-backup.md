# Nothing asked for a backup of a new publishing key

**Found by** an independent test of an archivist's work.

**Symptom.** The user saved a backup, signed a first programme, and lost the disk. Every stable link had ended.

**Cause.** The key is created at its first use, and nothing recorded whether a backup had it.

**Fix.** An export records its key. Until the own key is in a backup or a key file, the commands that can create one, `status` and the page ask for a backup. A restore over a readable node keeps the newer key.

**Rejected.** A key that is derived from the identity would be in every backup, and so could never leave the computer, as the root key must.

**Cost.** After the upgrade, a publisher who has exported no key is asked for one more backup.

**Test.** `backup::node_asks_for_a_backup_until_one_has_its_publishing_key`.
