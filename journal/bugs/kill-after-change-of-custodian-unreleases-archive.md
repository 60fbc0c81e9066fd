# A kill after a change of custodian took back every release

**Found by** an independent test of deposits and mirrors.

**Symptom.** The new custodian held the released archive as waiting.

**Cause.** The ledger was saved after the reply, and the next start discarded one with another ID.

**Fix.** The choice is the commit point. A start converts the ledger of a pending former custodian, and the command saves it before it replies.

**Cost.** None.

**Test.** `deposit::tests::ledger::crash_between_the_choice_and_the_ledger_keeps_what_was_released`. It needs the new storage interface, so it
was not run on the old code; the script that found the bug showed it there, and now passes.
