# A custodian served nothing after its full disk was freed

**Found by:** an independent test of publishing.

**Symptom.** One failed save turned the deposit off until the publisher returned.

**Cause.** Only a later write ended that state, and nothing made one.

**Fix.** Each check repeats the write of the account.

**Tests.** `deposit_is_served_again_when_the_full_disk_has_space` in `crates/vesna-deposit/tests/protocol/cases/recovery.rs`.
