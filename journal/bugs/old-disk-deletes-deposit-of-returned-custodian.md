# An old disk deleted the deposit at a custodian that was chosen again

**Found by** an independent test of the fixes of deposits.

**Symptom.** The publisher changed its custodian, changed back, and started from a disk image made in between. The custodian deleted
everything, including an only copy. The fix of old-disk-revives-an-ended-deposit caused this.

**Cause.** The end of a deposit is repeated on each connection, for files up to its last serial. Files keep their serials through changes,
so the later deposit looked like the ended one.

**Fix.** After a confirmed end, a recording is deleted only if the publisher's disk has it. The others are withheld, and `deposit status`
says that the friend keeps files. Rejected: higher serials for a resumed deposit, which would release waiting files if the custodian's old
disk brought their lower ones back.

**Cost.** A custodian's old disk keeps, unserved, the recordings that the publisher no longer has. An image from before the confirmation
still carries out its stored command.

**Test.** `deposit::tests::retractions::deposit_that_exists_after_its_end_loses_no_only_copy` found no copy before.
