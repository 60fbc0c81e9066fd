# A mirror hid the only edition of a collection (partly fixed)

**Found by:** an independent test of mirrors. A mirror was off while two editions were listed, and then their publisher left. It hid the
first edition, and the stable link opened nothing.

**Cause.** A catalog lists the two newest editions, whether or not anybody has copied them.

**Fix.** An unlisted edition that is not withdrawn stays offered while the mirror's shards list editions of its link, and it has none of those.
Cost: a review after each collection that is copied.

**Open.** A mirror whose shards list no edition of the link still hides it. If it did not, every mirror would in time keep an edition of
every link, and answer each lookup. Asking the network would let a stranger's hit decide a deletion.

**Tests.** `unlisted_edition_stays_until_the_mirror_has_a_listed_one_of_its_link` and
`known_issue_mirror_without_the_newer_shards_hides_the_only_edition` in `crates/vesna-proto/src/endpoint/mirror/tests/omissions.rs`.
