# `get` never ended while the only entry kept restarting

**Found by** an independent test of the [fix for early errors](new-links-hasten-not-found.md), which caused it.

**Symptom.** With an entry that restarted after every 6 s, `get` of an absent file still ran after 90 s.

**Cause.** A locator within 8 s of any other did not count, and each new one postponed the error.

**Fix.** A locator counts 8 s after the last counted one, and from the fifth on nothing postpones the error. That case ends after 60 s.

**Cost.** With such an entry, the error can come just after a locator. The download goes on waiting.

**Test.** `entry_that_restarts_every_few_seconds_postpones_not_found_for_a_bounded_time`.
