# A seized key hid more by filling a mirror first

**Found by:** a review of the code. On a mirror that was under 5% full, a seized key could hide, and then erase, every earlier copy.

**Cause.** The budget was 5% of all stored bytes, including what the key had added.

**Fix.** Each copy records a generation, which rises with each edition and each start. The limit holds for the copies up to every
generation. Hiding a withdrawn copy is [exempt](bug-early-withdrawn-files-stay-offered.md).

Rejected: counting only copies older than 30 days, since the key can wait that long. Cost: two deletions among a mirror's few oldest
copies may be 30 days apart. Two parts stay open. Copies of 12702c6 can all be renamed: their names came from votes, so a limit would
keep forged ones for years. Below about 20 GB, the reserve cannot hold both the last good shards and a successor's, and a mirror cannot
tell which are good.

**Tests.** `seized_key_unlists_or_renames_no_more_by_filling_the_mirror_first` and the `known_issue_seized_key_` tests in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
