# A custodian that was refilled skipped an overdue release

**Found by** an independent test of the fixes of deposits.

**Symptom.** The custodian was off at a release time, and started without its disk. The publisher refilled it, and the batch waited for the
next time. It came with a fix after fb2d487.

**Cause.** An overdue batch was taken from the files that waited at the start, which were none. Without that limit, an old disk releases a
second batch.

**Fix.** The account, which is not on that disk, has the serials of the next batch. If its files are absent at its time, it is released once
the publisher has repeated the releases before it. An old account names a batch that was released already.

**Cost.** The accounts are written for each file that joins the next batch, and have two more optional fields.

**Test.** In `deposit::tests::faults`: `refilled_custodian_makes_its_overdue_release` and
`overdue_batch_of_a_refilled_custodian_has_only_the_files_that_were_due`.
