# A restored custodian resumes a deposit that it has declined (open)

**Found by** an independent test of the fixes of restores.

**Symptom.** A restored custodian declines a deposit whose disk is absent. The disk returns, and after a restart the deposit is accepted without a command.

**Cause.** The refusal is only in memory, while the account that waits for consent is stored.

**Fix.** None was attempted. `decline_request` could store the decision in that account.

**Test.** `tests/known-issues/restored_custodian_resumes_a_declined_deposit.py`, expected to fail.
