# A mirror that lost its state deleted listed copies, and took an old edition for a file

**Found by:** the work on the model of mirrors. Without `mirror-state.vesna`, a mirror of 50 listed files had 46 unlisted copies, which it began
to hide and delete. After a late mount, the model found the replaced edition hidden as an unlisted file, where it used up the limit on removals.

**Cause.** Only the state said which shards the mirror had, and which edition it had announced.

**Fix.** The state is stored twice. A stored shard that lists a stored file is retained, whatever the state says. Every other stored edition
of the followed link loses its announcement. If both files are lost, the offered copies stay until they are withdrawn or another
key signs, since a changed shard no longer shows that it was this mirror's. Cost: a second write of the state.

**Tests.** `lost_state_erases_no_file_of_a_shard_that_has_changed`,
`lost_state_unlists_no_copy` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`, and
`mirrors_and_catalogs_agree_with_the_model` in `crates/vesna/tests/end_to_end/model.rs`.
