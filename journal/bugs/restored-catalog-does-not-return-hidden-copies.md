# A restored catalog did not return the copies of retained shards

**Found by:** an independent test of mirrors. After a raised planned size, a bad edition and `catalog restore`, 12 of 20 copies stayed unlisted.

**Cause.** A mirror forgot a retained slot as soon as one edition lacked it, or listed no stored file in it.

**Fix.** The state's `former_shards` has every ordinary slot that was in force once. The mirror reads each new version of such a shard, and
retains it if it lists a stored file. Cost: one fetch of a shard for each such version.

**Test.** `restored_catalog_lists_the_copies_of_retained_shards_again` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`, which failed before.
