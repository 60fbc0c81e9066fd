# A disk that returns after 30 days can serve a withdrawn file (open)

**Found by** an independent test of deposits.

**Symptom.** A waiting file did not fit while the custodian lacked its disk. After day 30 it arrived under a new serial, and was released
and withdrawn. The disk then returned while the publisher was offline, and served it.

**Cause.** By reading: `Session::poll_request` sends `WithholdAbsent` before a new serial only if `may_lack_disk`, which ends after 30 days.

**Fix.** None was tried.

**Cost.** None.

**Test.** None yet.
