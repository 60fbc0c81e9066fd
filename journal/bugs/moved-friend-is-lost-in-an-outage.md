# A friend who moved during an outage or a suspension was not found

**Found by** an independent test of connections between friends.

**Symptom.** After an outage beside a friend on the local network, the two never reconnected. After a suspension, they took 11 minutes.

**Cause.** The friend's beacon was lost, and the node looked for offline friends only when its count of links became 1.

**Fix.** It also looks when its first link beyond the local network comes up, and when it resumes. Repeating every beacon with the backoff would cover these too, but up to three times as late as the
outage was long, and with an estimated four times the floods, since most offline friends are simply off.
That was not enough between two routers: the friend took a beacon within 60 s of its own lost one for the answer, and sent none. Shortening that to 20 s left 8 of 20 runs of the test unconnected,
because the node's beacon can leave at once. Such a beacon is now answered 20 s after the friend's own, if the link is still down. The unit test that expected no answer after 8 s expects that one.

**Cost.** One beacon for each offline friend after such an event, and one more for a pair that cannot connect.

**Test.** `tests/nat/beacon_cases.py`.
