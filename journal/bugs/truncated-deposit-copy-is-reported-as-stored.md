# A truncated copy was reported as stored

**Found by:** an independent test of deposits and mirrors. The publisher was told that the custodian had everything, and a stranger's
fetch then failed.

**Cause.** Only the header of a copy was read before a stranger asked for it.

**Fix.** Loading and committing check a copy's length. In the background, one pass repeats that check, and another reads every chunk
after each start and then weekly. Mirrors and deposits share both.

Cost: up to 4 MiB of reads for each store every few seconds, while a pass runs. A large store takes days, so a pass starts at a random
copy.

**Tests.** `mirror_and_custodian_replace_a_truncated_copy_without_a_fetch` in `end_to_end/mirror_faults.rs`, which timed out on
fb2d487, and the first two tests of `crates/vesna-store/tests/store/copy_faults.rs`.
