# False hits mislead repair (a limit of the design)

**Found by:** a review of the code. A member that adds hits for a rare shard keeps repair from choosing it. A new shard that no mirror
takes by weight needs its maintainer online.

**Cause.** Repair counts anonymous hits.

**Fix.** None. A mirror takes the rarest of 32 shards, so a member needs only the usual number of hits, and discarding outliers does
not help. A challenge does not help either: a member that has the shard passes it any number of times. Telling holders apart would
identify them.

Ranking a count above four times the median as the rarest made the test below pass. It was not kept: a member that sends the median is
unaffected, and one that sends more would draw every mirror's repair to common shards.

Ignoring the counts was [modelled](../catalogs.md#placement): it loses 1.0% of all shards in a year, against 0.002% of the others and 3.6%
of the attacked ones. No new model was run.

**Tests.** `known_issue_false_hits_keep_repair_from_a_rare_shard` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
