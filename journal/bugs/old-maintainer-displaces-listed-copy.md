# A new shard displaced a listed copy

**Found by:** an independent test of mirrors. A maintainer on fb2d487 filled a catalog to 97.5%, and a mirror of the planned size hid a listed copy.

**Cause.** The shards that the weights select took the space before those that the mirror had.

**Fix.** Retention no longer depends on space; see [the original bug](full-size-mirror-drops-listed-files.md).

**Test.** `catalog_that_outgrows_the_quota_unlists_no_copy` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`, which failed before.
