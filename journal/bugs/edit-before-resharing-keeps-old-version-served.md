# An edit between a restore and the new share left the old version served

**Found by:** an independent test of deposits across restores.

**Cause.** A file that the ledger adopts from the custodian's list has no path, so nothing could replace it.

**Fix.** New content under the same name and directory withholds it. Cost: so does a name that was only reused. The copy is kept.

**Test.** `edit_before_the_library_is_shared_again_withholds_the_old_version` in `crates/vesna-proto/src/deposit/tests/retractions.rs`.
