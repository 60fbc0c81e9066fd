# A withdrawn copy on a returning disk was deleted only when the publisher connected

**Found by:** a review of the limits that the documents listed.

**Symptom.** After an arrest, it stayed for good.

**Cause.** The custodian forgot the hash with the tombstone, although it had not deleted the copy.

**Fix.** The tombstone's sealed row keeps the hash until the disk has returned and the copy is deleted.

**Tests.** `withdrawn_copy_is_deleted_when_its_disk_returns` in `crates/vesna-deposit/tests/protocol/cases/recovery.rs`.
