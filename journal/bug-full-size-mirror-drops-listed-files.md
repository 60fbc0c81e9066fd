# A mirror of the planned size dropped listed files

**Found by:** an independent test of deposits and mirrors. At 97.5% of the planned size, a mirror with that quota unlisted 18 of its 37
copies, and began to hide them.

**Cause.** `catalog add` limited the content, and placement divided by the footprint, which is 4.5% larger. Below a share of 1, a
mirror takes only 60% of its share by weight. Raising the planned size, which the refusal advises, or lowering a quota had the same
effect. Repair did not bring a shard back, since a mirror gets no hit from itself.

**Fix.** `catalog add` limits the space on a mirror. A mirror retains every ordinary shard that it has while the quota has space for
it, after the shards that its rules select. It retains none without a stored file, so a change of catalogs carries no index over.

Rejected: accepting the addition, since no mirror of the planned size could store it. Cost: about 6% less content fits a planned size,
and a full mirror begins to free space only when the catalog needs it.

**Tests.** `mirror_of_the_planned_size_stores_the_fullest_catalog_that_is_accepted` in `end_to_end/mirror_faults.rs`; on fb2d487 the
addition was accepted. The first five tests of `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs` cover the placement.
