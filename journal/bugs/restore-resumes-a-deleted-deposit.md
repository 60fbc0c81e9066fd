# A restored custodian resumes a deposit that it had deleted

**Found by** an independent test of the operator's tools.

**Symptom.** A custodian saves a backup, runs `deposit delete`, loses its disk and restores that backup. Once it confirms its friends, the publisher's node uploads everything again, and the custodian serves the
recordings that it had refused.

**Cause.** The restore creates an active account for each consent in the backup, and a depositor keeps presenting its key after a deletion.

**Fix.** A consent from a backup holds only if the deposit's copies are on the disk, which shows that it was not deleted. Any other account is stored with `needs_consent`, keeps its key, and counts as not accepted.
The publisher's node then shows up as a request.

**What failed.** The first form looked for the copies only during the restore, so a deposit on a disk that was mounted later counted as lost. An independent test found that. The custodian now looks every 10 s.

**Rejected.** The depositor could remember the deletion, and stop asking. It may be offline from the deletion until the restore, and its user is advised to ask again.

**Cost.** After a lost disk, a custodian runs `deposit accept` again for each friend, and nobody serves that library until then.

**Tests.** `deposit_origins::restored_custodian_resumes_no_deposit_without_its_copies_until_it_is_accepted` and `restored_custodian_resumes_a_deposit_whose_copies_return_after_its_start`.
