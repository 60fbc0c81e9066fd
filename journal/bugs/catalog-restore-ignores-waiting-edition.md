# `catalog restore` undid the edition that waited at the custodian

**Found by:** an independent test of deposits across restores. The restored catalog lacked a week of changes and listed a withdrawn file again, and the custodian
then deleted the waiting edition.

**Cause.** The restore and the check before each change only searched, which finds no unreleased edition.

**Fix.** Both also consider the announcements in the deposit, and the restore reads unreleased editions and shards from the custodian.
Cost: a node that has lost its deposit's list changes no catalog until the custodian connects, or the list is given up.

**Test.** `restored_maintainer_continues_from_the_edition_that_waits_at_its_custodian` in `crates/vesna/tests/end_to_end/mirror_faults.rs`.
