# A restored custodian resumes a deposit that it had deleted (open)

**Found by** an independent test of the operator's tools.

**Symptom.** A custodian saves a backup, runs `deposit delete`, loses its disk and restores that backup. Once it confirms its friends, the publisher's node uploads everything again, and the custodian serves the
recordings that it had refused.

**Cause.** The restore creates an active account for each consent in the backup, and a depositor keeps presenting its key after a deletion.

**Fix.** None was built. `backup import` now says how many deposits the backup accepts, which is a warning and no fix. A restored consent could wait for `deposit accept`, as a restored friend waits for `friend restore`.

**Cost.** None.

**Test.** `tests/known-issues/restore_resumes_a_deposit_that_the_custodian_deleted.py`, expected to fail.
