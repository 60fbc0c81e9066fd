# A mirror hid the only edition of a collection

**Found by:** an independent test of mirrors. A mirror was off while two editions were listed, and then their publisher left. It hid the
first edition, and the stable link opened nothing.

**Cause.** A catalog lists the two newest editions, whether or not anybody has copied them.

**Fix.** An unlisted edition that is not withdrawn stays offered while the mirror's shards list editions of its link, and it has none of those.
Cost: a review after each collection that is copied.

That left the mirrors whose shards list no later edition. So the maintainer now lists each edition in the shard of its predecessor, and a
mirror retains that shard while it offers an edition of the link. Cost: a link stays with the same mirrors, and a full one keeps offering
its old edition. An older maintainer, or a shard with 1,024 entries, still uses the newest shard.

**Rejected.** If no mirror hid an edition, each would in time answer every lookup. Asking the network would let a stranger's hit decide a deletion.

**Tests.** `unlisted_edition_stays_until_the_mirror_has_a_listed_one_of_its_link` and
`mirror_without_the_newer_shards_keeps_an_edition_until_it_has_copied_the_next` in `crates/vesna-proto/src/endpoint/mirror/tests/omissions.rs`.
