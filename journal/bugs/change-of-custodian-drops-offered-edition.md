# A change of custodian dropped the offered edition

**Found by** an independent test of deposits and mirrors.

**Symptom.** While its successor waited, the stable link failed at both custodians.

**Cause.** Only the old custodian had its content.

**Fix.** The ledger keeps the content of editions and statements, and sends a superseded one to a new or empty custodian. The shards of a
catalog can have 32 MiB, so they stay in `catalogs/`, hidden, while the saved ledger lists them. Refusing the change was rejected, since the old custodian
may be gone.

**Cost.** The ledger grows by those contents. A catalog that was superseded before the upgrade is not sent.

**Test.** `deposit::tests::ledger::offered_edition_outlasts_an_absent_disk_an_empty_custodian_and_a_change_of_custodian`. It needs the new
storage interface, so it was not run on the old code; the script that found the bug showed it there, and now passes.
`deposit_withdrawals::new_custodian_offers_a_catalog_whose_successor_waits` covers the catalog. Before, only its recording was released.
