# A locked node gave its keys to another person's backup

**Found by** an independent test of the restore, before its release.

**Symptom.** Somebody who deleted the identity's files of a locked node, and restored a backup of their own, got the owner's friends and secret publishing key.

**Cause.** At a locked page, the backup's identity stood for the passphrase. It was compared with the files on the disk, and a missing identity counted as a match.

**Fix.** A locked node merges its state only if a passphrase in the request gives its master key, as a stopped node does. Otherwise that state moves to `replaced-N.vesna`.
A comparison with the identity in memory was rejected: an old backup that has leaked would yield every newer key.

**Cost.** After a forgotten passphrase, a restore at a locked page keeps nothing that is newer than the backup.

**Test.** `backup::replacement::locked_node_merges_its_state_only_with_its_passphrase`.
