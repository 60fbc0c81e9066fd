# A change of custodian after a restore deleted the released edition

**Found by:** an independent test of recent fixes.

**Symptom.** After a restore and a new edition, `deposit request` for another entry succeeded, and the stable link opened nothing.

**Cause.** An adopted edition with a successor did not count as an only copy, although the ledger could not send it.

**Fix.** The ledger stores the collections that it reads from the custodian, and sends them to a new or emptied one. The change is refused while it cannot send a released edition, such as an adopted catalog that it [cannot read back](emptied-custodian-lacks-adopted-catalog.md).

**Test.** `emptied_custodian_gets_a_released_edition_from_before_a_restore` and `change_of_custodian_is_refused_while_only_the_custodian_has_the_released_catalog`.

**Cost.** Up to 16 MiB of collections in the ledger. They are no longer read after each start.
