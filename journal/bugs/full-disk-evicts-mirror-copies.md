# A mirror deleted copies, even all of them, for a full disk

**Found by:** a review of every place that deletes a file, confirmed on unchanged nodes.

**Symptom.** With less than 1 GiB free, a mirror deleted copies that may have been the last, and reported nothing. Where a snapshot kept the deleted blocks, a
shortfall of 2 MB cost all 16 copies. Whether it gave way to a deposit depended on device numbers, which Btrfs and ZFS do not share between subvolumes.

**Cause.** A measurement authorized a deletion: the limit of eviction was the free space plus the stored bytes, less the reserve.

**Fix.** `Space` has two limits. `allotted_bytes`, the quota less the deposits, evicts files. `capacity_bytes` only stops new copies, and the status then has
`is_disk_full`. Shards may use the allotted space, so a withdrawal still applies on a full disk. `request_space` is deleted. See [the rule](../last-copies.md).

**Cost.** A mirror no longer frees its disk for the user or for a deposit. Its user lowers the quota instead.

**Tests.** `full_disk_stops_the_copying_and_deletes_no_file` and `random_faults_and_editions_delete_no_file_that_was_not_withdrawn` in
`crates/vesna-proto/src/mirror/tests/disk_faults.rs`; `mirror_import_survives_a_full_disk` and `deposited_file_that_exceeds_the_disk_evicts_no_copy` in `tests/disk`.
