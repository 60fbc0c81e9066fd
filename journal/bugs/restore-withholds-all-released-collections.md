# A restore withheld every released collection if any file had been left out

**Found by:** an independent test of deposits across restores.

**Cause.** The ledger adopted the withheld file as not hidden, took the old exclusion for a new one, and withheld each collection with
unknown members.

**Fix.** A withheld file is adopted as hidden. The backup has the editions whose withholding was still unconfirmed.

**Test.** `exclusion_that_was_confirmed_before_a_restore_withholds_no_edition` in `crates/vesna-proto/src/deposit/tests/retractions.rs`.
