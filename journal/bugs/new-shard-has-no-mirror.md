# About 2% of new shards get no mirror by weight (open)

**Found by:** a review of the limits that the documents listed.

**Cause.** Mirrors choose shards independently, so that no count can steer them. If the quotas are *n* times the catalog, a shard has no mirror with the probability
e^(−0.6 *n*), which is 2% for *n* = 6.6. Repair adds such a shard only while its maintainer answers the probes.

**No independent choice avoids it.** Giving all of the quota to the weights still leaves e^(−*n*), and ends repair. Only a count of copies can tell which shard lacks a
mirror, and that is what repair does. A faster repair of the newest shards was not tried. Nothing is deleted: the maintainer keeps its own copy.

**Test.** `known_issue_some_new_shards_have_no_mirror_before_repair` in `crates/vesna-proto/src/mirror/placement.rs`.
