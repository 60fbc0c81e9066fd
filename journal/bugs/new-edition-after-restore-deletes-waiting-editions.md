# A new edition after a restore deleted the waiting editions

**Found by** an independent test of the fixes to deposits.

**Symptom.** After a restore, `collection create` deleted the editions that waited. Their episodes were released, and the stable link
omitted them until the new edition's release. `catalog restore` did the same to a catalog's.

**Cause.** `is_earlier_part` was false for an edition whose members are unknown.

**Fix.** It uses the members that are read back from the custodian, and the decision waits for those after each start. An edition that
cannot be read is still deleted. A catalog needs no members for that decision, and a rollback now counts as a removal from it.

**Cost.** 40 bytes of memory for each member of an edition that was read back.

**Tests.** `new_edition_after_a_restore_keeps_a_waiting_edition` and
`restored_catalog_keeps_an_earlier_waiting_edition_unless_it_is_a_rollback` in `deposit_withdrawals`, and
`adopted_edition_that_waits_is_released_unless_its_successor_takes_back_a_member` in `deposit::tests::schedule`.
