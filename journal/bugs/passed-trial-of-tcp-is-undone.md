# A passed trial of TCP was undone within a second

**Found by** an independent test of [the changes for throttled lines](../throttled-lines.md), which had caused it.

**Symptom.** With UDP policed to 500 kbit/s and TCP free, 10 of 10 links had ended on TCP within 75 s. Now 6 of 20 did. Five returned to UDP after 0.4 s, and nine never moved.

**Cause.** One window without loss during the trial cleared the flag that the `Hello` carries, so the friend tried UDP again at once.

**Fix.** A passed trial sets the flag at both ends. On real nodes, 6 of 16 links returned at once before, and 0 of 16 after. Links that [never moved](policed-udp-never-moves-to-tcp.md) had another cause.

**Cost.** None.

**Test.** `passed_trial_keeps_the_link_on_tcp_although_udp_has_seemed_free_meanwhile`, which fails without those two assignments.
