# A restore over an older state dropped the custodian of the backup

**Found by** an independent test of the operator's tools.

**Symptom.** The restored node knew only the former custodian. The current one went on serving a file after its withdrawal, and `deposit status` said nothing.

**Cause.** The merge kept the header and the records of one side, and took the replaced state for the newer one. In the other order, it forgot a custodian that only the backup knew.

**Fix.** A deposit never leaves a header, so the side that knows all of the other's custodians and more is the later one. With the same custodians, a count of the user's requests and stops decides, and then the generations. Every custodian of the other side becomes a former one. Each file keeps the record that a merge with the custodian would rank higher.

**Failed.** The first fix took an unconfirmed request for the later state, in place of that count. An independent test showed that it reopened a cancelled request, which `restore_reopens_no_cancelled_deposit_request` now checks.

**Cost.** If each side has a custodian that the other lacks, the replaced state's stays the current one. The other stops serving, and keeps each copy that the library lacks.

**Test.** `restore_keeps_the_later_custodian_and_withdraws_there` and `restore_keeps_the_end_of_a_deposit` in `backup::both_orders`.
