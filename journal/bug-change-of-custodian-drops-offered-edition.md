# A change of custodian dropped the offered edition

**Found by** an independent test of deposits and mirrors.

**Symptom.** While its successor waited, the stable link failed at both custodians.

**Cause.** Only the old custodian had its content.

**Fix.** The ledger keeps the content of collections and statements, and sends a superseded one to a new or empty custodian. **A superseded
catalog stays open:** its shards can have 32 MiB, and the ledger is rewritten whole. Refusing the change was rejected, since the old custodian
may be gone.

**Cost.** The ledger grows by those contents.

**Test.** `deposit::tests::ledger::offered_edition_outlasts_an_absent_disk_an_empty_custodian_and_a_change_of_custodian`. It needs the new
storage interface, so it was not run on the old code; the script that found the bug showed it there, and now passes.
`deposit_withdrawals::known_issue_new_custodian_lacks_a_catalog_whose_successor_waits` shows the rest.
