# A restart deleted a catalog's shards at the custodian

**Found by** an independent test of deposits and mirrors.

**Symptom.** After a plain restart of the maintainer, the custodian deleted every shard, and the released catalog could not be restored.

**Cause.** The ledger read the library before the shards were loaded, and took their absence for a withdrawal.

**Fix.** A shard is deleted only together with the last edition in the deposit that lists it. That also covers a damaged shard, a failed load and
a load that a shutdown cuts short.

**Cost.** The ledger stores the members of each edition.

**Test.** `deposit_withdrawals::offered_catalog_keeps_its_shards_until_its_successor_is_released`. Before, 2 of 3 files were left after a start
without the shards.
