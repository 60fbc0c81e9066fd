# The offered catalog lost its shards before its successor was released

**Found by** an independent test of deposits and mirrors.

**Symptom.** A batch that ended between a new shard and its edition made the custodian delete the old shard.

**Cause.** All shards had one origin, so any released shard superseded all others.

**Fix.** A shard stays for as long as an edition in the deposit lists it, and an edition until its successor and that one's shards are released.

**Cost.** Old shards take quota a little longer.

**Test.** `deposit_withdrawals::offered_catalog_keeps_its_shards_until_its_successor_is_released`. It fails on the old code at an earlier
assertion; the script that found the bug showed this one, and now passes.
