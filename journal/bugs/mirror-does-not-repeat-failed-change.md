# A mirror did not repeat a change that its disk had refused

**Found by:** the [model of mirrors](../reviews/mirror-model.md), with a disk that is read-only for 4 s.

**Symptom.** A file kept its old name, or stayed hidden after a revocation, while the status was idle. The same followed a failed read of a shard.

**Cause.** The next review was 4 hours later. It charged the rename again, which a mirror of few files refused for 30 days.

**Fix.** A failed read or write causes another review, after 4 s to 5 minutes, and the status is not idle after a failed write. A copy's
renames are charged once in 30 days. Cost: the state has the hashes of recently renamed copies while they are stored.

**Tests.** The first three in `crates/vesna-proto/src/endpoint/mirror/tests/disk_faults.rs`, which failed before.
