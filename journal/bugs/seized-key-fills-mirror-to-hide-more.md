# A seized key hid more by filling a mirror first (a limit of the design)

**Found by:** a review of the code. On a mirror that was under 5% full, a seized key could hide, and then erase, every earlier copy.

**Cause.** The budget was 5% of all stored bytes, including what the key had added.

**Fix.** Each copy records a generation, which rises with each edition and each start. The limit holds for the copies up to every
generation. Hiding a withdrawn copy is [exempt](early-withdrawn-files-stay-offered.md).

Rejected: counting only copies older than 30 days, since the key can wait that long. Cost: two deletions among a mirror's few oldest
copies may be 30 days apart. Two parts stay open. Copies of 12702c6 can all be renamed: their names came from votes, so a limit would
keep forged ones for years. Below about 20 GB, the reserve cannot hold both the last good shards and a successor's, and a mirror cannot
tell which are good.

The renames of such copies can now be undone. For 30 days the state has the former description, which returns without a limit at a
revocation, or when a successor lists that name or omits the file. Before, a successor restored 5% in 30 days, and the omitted ones were erased.

An attempt to keep the good shards failed. It evicted no shard that was older than the newest file. The known issue's test passed, but a full
mirror then had no space for a shard with a withdrawal (`full_mirror_applies_a_withdrawal_after_its_shards_have_changed`), and editions
exceeded its quota. A mirror cannot tell that shard from a seized key's before it has stored it.

**Tests.** `revocation_or_successor_undoes_the_renames_of_legacy_copies` (0 of 40 before),
`seized_key_unlists_or_renames_no_more_by_filling_the_mirror_first` and the `known_issue_seized_key_` tests in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
