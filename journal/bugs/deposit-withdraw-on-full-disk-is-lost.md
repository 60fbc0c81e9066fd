# `deposit withdraw` succeeded on a full disk, and a restart undid it

**Found by** an independent test of deposits and mirrors.

**Symptom.** The file was served again.

**Cause.** The reply did not wait for the ledger's save.

**Fix.** It fails with `withdrawal_not_saved`. The withdrawal still applies in memory, so that a full disk never keeps a file served. `deposit
release` and `deposit schedule` save first, and change nothing after a failure.

**Cost.** One flush before each reply.

**Test.** `deposit::tests::ledger::command_that_cannot_be_saved_fails`. It needs the new storage interface, so it was not run on the old code;
the script that found the bug showed it there, and now passes.
