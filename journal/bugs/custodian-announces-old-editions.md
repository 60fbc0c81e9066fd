# A popular stable link opened a random old edition

**Found by:** an independent test of publishing.

**Symptom.** A custodian had released 14 editions while the publisher was offline. At 6 lookups a second, a quarter opened an old edition as current.

**Cause.** Only the publisher removes superseded editions, and a busy holder of more than 8 matches answers with a sample.

**Fix.** A deposit gives search terms only to the newest served edition of each link. The others are still served by hash.

**Tests.** `custodian_announces_only_the_newest_of_the_editions_that_it_has_released_alone` in `crates/vesna/tests/end_to_end/deposit_editions.rs`.
