# A purged file was copied again

**Found by:** an independent test of deposits and mirrors. After a restore, the mirror copied and served a purged file.

**Cause.** The purges were only in the mirror's state, which no backup had. A damaged state and turning the mirror off lost them too.

**Fix.** They are also in `mirror-purges.vesna`, which only a wipe deletes, and in the backup.

Cost: a mirror that is off keeps its secret if it has purges, so whoever reads its disk can test hashes against them and compute the
shards' weights.

**Tests.** `purge_outlasts_a_damaged_state_and_a_restore` and `quota_of_zero_at_a_start_forgets_the_catalog_but_no_purge` in
`end_to_end/mirror_faults.rs`; fb2d487 copied the file again.
