# An emptied custodian did not get a superseded catalog back (a limit of the design)

**Found by** an independent test of recent fixes.

**Symptom.** After a restore and a new edition, the custodian lost its disk. It offered no catalog until that edition was released.

**Cause.** The publisher read only collections back, so only the custodian had the released catalog and its replaced shards.

**Fix.** It reads those too, once they are superseded. The shards are first, so a catalog that can be sent is whole.

**Cost.** The ledger has their content until the successor is released, within the 16 MiB that it allows for collections.

**Tests.** `emptied_custodian_gets_a_superseded_catalog_from_before_a_lost_ledger` and
`new_custodian_gets_a_released_catalog_that_only_the_former_one_had`.

**Open.** A custodian of 0.2.0 cannot send them, and nothing is read if they exceed that limit:
`known_issue_emptied_custodian_lacks_a_superseded_catalog_that_was_not_read_back`.
