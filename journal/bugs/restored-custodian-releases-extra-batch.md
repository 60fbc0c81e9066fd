# A restored custodian released a second batch for one release time

**Found by:** an independent test of deposits across restores. It came with the delay of overdue releases, after fb2d487.

**Cause.** A backup or an old disk finds a release overdue that took place. The publisher repeated it during the delay of 30 s, and the
custodian then released the batch after it.

**Fix.** A delayed batch is taken from the files that waited when the delay began, so a repeated release counts towards it. A restored
account has no overdue release. Cost: a release that a restored custodian has missed waits for the next time.

**Test.** `old_disk_of_a_custodian_releases_no_second_batch` in `crates/vesna-proto/src/deposit/tests/faults.rs`.
