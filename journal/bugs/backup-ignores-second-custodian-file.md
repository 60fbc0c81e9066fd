# A backup lacked the custodian after the loss of one file

**Found by** an independent test of the operator's tools.

**Symptom.** custodian.vesna was lost, and its marker was deleted as the export advised. The restored node had no custodian, and served an
unreleased file itself.

**Cause.** The export read only that document, while the start also reads its copy and the ledger.

**Fix.** `read_custodian_choice` reads all three.

**Cost.** None.

**Test.** `backup::backup_has_the_custodian_that_a_start_would_restore`.
