# `catalog restore --drop-missing` made mirrors delete copies that no command named

**Found by:** a lead from an independent test of mirrors.

**Symptom.** The only mirror of a shard was offline during the restore, or had only its previous version. It then hid the shard's files, and
deleted them after 30 days. The shard's withdrawals were lost too, so a nightly `catalog add` listed those files again.

**Cause.** The restore emptied the slot, and a mirror could not tell that from a removal.

**Fix.** The slot gets a hash of zeros. A mirror keeps its last shard of such a slot, and offers the files as unlisted copies until a
withdrawal or a purge names them. `catalog remove` therefore accepts an unlisted hash in such a catalog. The restore returns to ordinary
shards whatever priority shards and lists of withdrawals repeat. A file that is added again leaves the newest list of withdrawals.

Keeping the files of every empty slot was rejected: a restored edition could then not unlist what a seized key had put there.

**Cost.** To a mirror of fb2d487, the slot's new shard never arrives. It keeps the files, but applies no withdrawal of them and no rename
until it is upgraded. A withdrawal is still lost if its list is dropped too, or has expired.

**Tests.** `restore_without_the_shard_of_an_offline_mirror_hides_only_withdrawn_files` in `crates/vesna/tests/end_to_end/mirror_faults.rs`,
and `files_of_dropped_slots_stay_until_they_are_withdrawn` in `crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
