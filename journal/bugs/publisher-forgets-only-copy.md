# A publisher forgot the only copy when its custodian did not know the deposit

**Found by:** a review of every place that deletes a file, confirmed on unchanged nodes.

**Symptom.** After the custodian lost its database, a pinned file that only it had was neither missing nor lost, and `deposit stop` succeeded.

**Cause.** The refusal "not accepted" cleared `was_stored` of every record, although the copies may still be on the custodian's disk.

**Fix.** An open deposit keeps `was_stored`. Only `deposit withdraw` ends the record.

**Cost.** After a custodian has really deleted a deposit, `deposit stop` needs `deposit withdraw` for the missing files first.

**Tests.** `only_copy_stays_missing_while_the_custodian_does_not_know_the_deposit` and the model's `custodian_that_loses_its_account_keeps_the_rule` in `crates/vesna-deposit/tests/protocol`.
