# A fault of the disk changed the generations of a mirror's copies

**Found by:** the [model of mirrors](../reviews/mirror-model.md), whose seed 15 failed at times.

**Symptom.** After a late mount or a repair of a large copy, renames and withdrawals of other files waited for 30 days. After a late mount, a
seized key could also rename all 40 earlier copies instead of 2.

**Cause.** The limit of 5% counts the copies up to each generation. A copy that was repaired, or fetched again while its disk was absent, got the
current generation and so left the limit of its own. And the current one was computed from the copies, so it fell while they were absent.

**Fix.** A damaged copy keeps its generation, the lower one wins between two files of one content, and the state has the current one.
Cost: one number in the state. A copy whose file is lost for good still counts as new.

**Tests.** `absent_disk_lets_a_seized_key_rename_no_more` in `crates/vesna-proto/src/endpoint/mirror/tests/disk_faults.rs`, and
`copy_that_is_fetched_again_still_counts_toward_the_limit_of_its_generation` in `end_to_end/mirror_faults.rs`.
