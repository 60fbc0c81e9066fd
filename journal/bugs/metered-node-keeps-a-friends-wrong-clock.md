# A node that does not relay never learned that a friend's clock was corrected

**Found by** an independent test of the core.

**Symptom.** A friend's box connected before its clock was set. A publisher with `relay = false` then withheld a scheduled episode for days, and called its own clock wrong.

**Cause.** To save a metered line's traffic, a relay sent its status there only when it started or stopped relaying. That status is also the only source of a friend's clock.

**Fix.** A change of the clock by over a minute is sent to every friend, in both statuses. A friend learns nothing that it would not learn by relaying.

**Cost.** Two small messages for each change of the clock.

**Test.** `metered_friend_is_told_of_a_corrected_clock`.
