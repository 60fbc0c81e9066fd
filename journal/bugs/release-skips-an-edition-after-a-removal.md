# `deposit release` right after `catalog add` and `catalog remove` leaves the edition waiting (ended in 0.3.0)

**Found by** an independent test of deposits.

**Symptom.** The three commands run without a pause. `deposit release` succeeds, and the last edition and its shards wait for the schedule.
With 3 s before the second or the third command, they are released.
[An earlier fix](catalog-edition-gets-the-removal-count-of-its-successor.md) for these commands did not end it.

**Cause.** Inferred, and not traced: a shard of the replaced edition is in transfer at the release, and `Ledger::release_all` leaves it out of
the backlog. It is then stored first, and `first_scheduled_serial` in `close_backlog` postpones everything after it.

**Attempt.** No fix was attempted, for lack of time to test one. The likely fix cancels that shard's transfer, or keeps it in the backlog.

**Workaround.** A second `deposit release`.

**Test.** None. It depends on the timing of the transfer, and no deterministic test was written, since the cause is not confirmed.
