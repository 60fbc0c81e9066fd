# A late-mounted disk split the backlog

**Found by** an independent test of deposits and mirrors.

**Symptom.** 3 of 30 files were released at once, and the others followed the weekly schedule.

**Cause.** Absent files lost their records, and an empty queue closed the backlog.

**Fix.** The backlog keeps the files of an absent disk, shows them as missing, and waits. An unreadable chunk makes the ledger read the library
first, which covers a disk that is unplugged before any scan.

**Cost.** If the disk is lost, the rest follows the schedule until `deposit release` or `deposit withdraw --missing`.

**Test.** `deposit::tests::ledger::backlog_waits_for_a_disk_that_is_unplugged_during_its_transfer`. It needs the new storage interface, so it was
not run on the old code; the script that found the bug showed it there, and now passes.
