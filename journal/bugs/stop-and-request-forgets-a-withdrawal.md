# `deposit stop` and `deposit request` erased a pending withdrawal

**Found by** an independent test of deposits and mirrors.

**Symptom.** The withdrawn file was adopted and served.

**Cause.** The stop replaced the ledger, and the request cancelled the deletion.

**Fix.** The ledger follows the library until the custodian confirms the end, so it also has the withdrawals between the two commands.

**Cost.** The ledger stays on the disk until then.

**Test.** `deposit::tests::ledger::withdrawal_before_or_after_an_undone_stop_reaches_the_custodian`. It needs the new storage interface, so it
was not run on the old code; the script that found the bug showed it there, and now passes.
