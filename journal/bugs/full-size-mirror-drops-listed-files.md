# A mirror of the planned size dropped listed files

**Found by:** an independent test of deposits and mirrors. At 97.5% of the planned size, a mirror with that quota unlisted 18 of its 37
copies, and began to hide them.

**Cause.** `catalog add` limited the content, and placement divided by the footprint, which is 4.5% larger. Below a share of 1, a
mirror takes only 60% of its share by weight. Raising the planned size, which the refusal advises, or lowering a quota had the same
effect. Repair did not bring a shard back, since a mirror gets no hit from itself.

**Fix.** A mirror retains every ordinary shard while it has one of its files, whatever the shard's footprint. A listed file that does not
fit is missing. A quota of the planned size selects every shard that fits. A shard without a stored file is not retained, so a change of
catalogs carries no index over. A lower quota evicts the files of retained shards before legacy copies and selected ones.

Two first attempts failed an independent test. Limiting `catalog add` by the footprint refused what scripts had added before, and did not
bind an older maintainer. Retaining shards only in the space that the selected ones left let a new shard displace a stored one
(`old-maintainer-displaces-listed-copy`).

Cost: a full mirror frees no space for new or priority shards. Open: a quota of exactly the planned size lacks the last 6% of a full catalog.
Content of the planned size and its proofs cannot fit into that size, so a fix must exceed the quota or be the first attempt.

**Tests.** `mirror_of_the_planned_size_offers_every_copy_after_the_catalog_has_outgrown_it` in `end_to_end/mirror_faults.rs`.
`catalog_that_outgrows_the_quota_unlists_no_copy` and `mirror_of_the_planned_size_stores_what_fits_of_a_full_catalog` in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs` failed with the first attempts.
