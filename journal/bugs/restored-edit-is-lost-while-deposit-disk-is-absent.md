# A publisher that was restored while the custodian's disk was absent trusted an empty list

**Found by** an independent test of the fixes of deposits. A reading of the code found the other symptoms.

**Symptom.** A released file was edited while the custodian was off, and the publisher restored a backup while the custodian ran without its
disk. With the disk back, the old version was served. Meanwhile `deposit stop` ended a deposit with only copies, and new files got serials
that the disk had released.

**Cause.** The first list counted as the whole deposit, although the custodian reported that it may lack its disk.

**Fix.** Such a list is partial. The publisher keeps the backup's retractions and sends them for the absent disk, and refuses a stop or a
change of custodian. When the disk returns, it merges that list like the one of an earlier deposit, whose serials are foreign.

**Cost.** If the disk is lost, the list is shown as lost for 30 days, or until `deposit withdraw --missing`. The ledger has two more
optional fields.

**Test.** In `deposit_faults`: `edit_that_is_restored_while_the_deposit_disk_is_absent_applies_when_it_returns` and
`publisher_that_is_restored_while_the_disk_is_absent_deletes_hides_and_releases_nothing`.
