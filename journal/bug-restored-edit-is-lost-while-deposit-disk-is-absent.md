# A restored edit is lost while the custodian's disk is absent (open)

**Found by** an independent test of the fixes of deposits.

**Symptom.** A released file was edited while the custodian was off. The publisher restored a backup while the custodian ran without its
disk. With the disk back, the old version was served.

**Cause.** By reading: `merge_list` uses up the backup's retractions on the first list, which is empty.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** `deposit_faults::known_issue_restored_edit_is_lost_while_the_deposit_disk_is_absent`.
