# A deposit kept a catalog's edition that a removal had just replaced

**Found by** one failure of `catalog_with_a_withdrawal_waits_for_no_recording` on a busy machine.

**Symptom.** After `catalog add`, `catalog remove` and `deposit release`, the edition with the removal was not released. Its predecessor, which
lists the removed file, stayed waiting at the custodian.

**Cause.** A removal saves the increased `removal_count`, and then publishes its edition. A deposit that first listed the predecessor between
the two gave both editions the same count, and so saw no removal.

**Fix.** `Catalogs` keeps the earlier count of the replaced edition in memory, for a removal and for a rollback.

**Cost.** One map entry for each such command, until a restart.

**Test.** The test above, which hits the race only rarely. With a temporary delay of 100 or 150 ms between the two steps, it failed in 2 of 6
runs without the fix, and in none of 48 (75 to 150 ms) with it.
No committed test forces that timing, and none covers the rollback.
