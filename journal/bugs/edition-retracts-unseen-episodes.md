# An edition retracts the episodes that the node cannot see

**Found by** an independent test of publishing.

**Symptom.** `publish` while the programme was being hashed signed 1 of 31 episodes. It also dropped pinned episodes, and those on an absent disk. Listeners moved their
copies into `(retracted)`.

**Cause.** An edition listed the files that were offered at that instant.

**Fix.** It also keeps each listed file whose state is unknown, and each that the custodian goes on offering. Without a custodian, `publish` keeps those that the library
has never had too, as in a partly recovered programme.

**Rejected.** The previous edition plus one file, whatever has become of the others. A custodian never releases an edition that names a deleted file, so one deletion
would stop the programme.

**Cost.** An unreadable file stays listed until it is withdrawn.

**Test.** `programmes::edition_keeps_the_episodes_that_the_node_cannot_read_now`, `programmes::edition_keeps_a_pinned_episode_and_drops_a_deleted_one`.
