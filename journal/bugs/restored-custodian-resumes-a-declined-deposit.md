# A restored custodian resumed a deposit that it had declined

**Found by** an independent test of the fixes for restores.

**Symptom.** A custodian was restored without the deposit's disk, and declined the request. After the disk had returned, a restart accepted the deposit again.

**Cause.** The account that waits for its copies was stored, and the refusal was only in memory. A repeated request erased it too.

**Fix.** `deposit decline` stores the refusal in that account, and only `deposit accept` ends it. The copies stay.

**Cost.** An account has the optional field `is_declined`.

**Test.** `deposit_origins::restored_custodian_resumes_no_declined_deposit_when_its_copies_return`.
