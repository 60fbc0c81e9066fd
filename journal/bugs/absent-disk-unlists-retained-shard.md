# A mirror erased a listed file after its disk was absent

**Found by:** a reading of the code, while tracing a failure of the [model of mirrors](../reviews/mirror-model.md).

**Symptom.** A shard that the mirror only retained changed while its disk was absent. Its file was later hidden, and deleted after 30 days.

**Cause.** The mirror recorded that this version of the shard lists no stored file, and never read it again.

**Fix.** That record is dropped at each start, and when copies appear. Cost: former shards may be fetched once more for each start.

**Test.** `absent_disk_unlists_no_file_of_a_retained_shard` in `crates/vesna-proto/src/endpoint/mirror/tests/disk_faults.rs`. Before, 19 of 20 stayed.
