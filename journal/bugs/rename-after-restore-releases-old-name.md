# After a restore, a waiting collection published the old name of a renamed file

**Found by:** an independent test of deposits across restores.

**Cause.** A collection with unknown members was withheld for an earlier waiting file that was deleted or edited, but not for a renamed one.

**Fix.** A waiting file whose description differs from the custodian's withholds it too, also if the rename preceded the list.

**Test.** `rename_withholds_a_waiting_edition_whose_members_are_lost` in `crates/vesna-proto/src/deposit/tests/retractions.rs`.
