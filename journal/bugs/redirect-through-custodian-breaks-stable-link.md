# A redirect through a custodian broke the stable link for a day

**Found by** an independent test of deposits and mirrors.

**Symptom.** One release had the new key's edition, which retired the old one, and the redirect still waited.

**Cause.** Each counted as a file of the batch.

**Fix.** Editions and statements no longer count, so they are released together. For an older custodian, no edition is retired while a statement
waits.

**Cost.** None.

**Test.** `deposit::tests::ledger::offered_edition_stays_while_a_redirect_waits`. It needs the new storage interface, so it was not run on the
old code; the script that found the bug showed it there, and now passes.
