# `mirror purge` skipped an unknown hash in a list, and exited with 0

**Found by:** an independent test of deposits and mirrors. The mirror copied and served that file once the catalog listed it.

**Cause.** Only stored or listed hashes were recorded, and the command failed only if none was.

**Fix.** Every hash is recorded, and the command fails if any was unknown, since that may be a typing error.

**Test.** `purge_of_a_hash_that_is_not_listed_yet_is_reported_and_lasts` in `crates/vesna/tests/end_to_end/mirror_faults.rs`.
