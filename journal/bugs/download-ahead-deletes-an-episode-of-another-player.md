# Download ahead deletes an episode that another player has opened

**Found by** the list of the previous release's known issues.

**Symptom.** `follow --keep` deleted a prefetched episode that the user was listening to from its file.

**Cause.** Only reads through the API counted as playing.

**Fix.** On Linux the node reads with `O_NOATIME`, so an access time after the modification time shows another program. Such an episode becomes an
ordinary download. Other systems have no such flag, and `noatime` mounts no access time, so it stays open there.

**Cost.** A backup program or an indexer that reads the episodes keeps them too, and the directory then grows by each new one.

**Test.** `follows::prefetched_episode_that_another_program_has_read_is_kept` in vesna-node. Its neighbour shows that an unread one is still deleted.
