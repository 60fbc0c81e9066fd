# An edition that is withheld at a restore does not return (ended in 0.3.0)

**Found by:** an independent test of recent fixes.

**Symptom.** Directory names are hidden, a backup is restored, and the names are sent again. The stable link opens nothing.

**Cause.** The edition's former serial is lost with the ledger.

**Why it is open.** Neither the backup nor the custodian's list tells that it was released, or why it is withheld. Offering it could publish a list that was taken back. No fix was attempted: it needs the former serial in one of them.

**Test.** `known_issue_edition_that_is_withheld_at_a_restore_does_not_return`.
