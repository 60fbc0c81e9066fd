# A passed trial of TCP was undone within a second (partly fixed)

**Found by** an independent test of [the changes for throttled lines](../throttled-lines.md), which had caused it.

**Symptom.** With UDP policed to 500 kbit/s and TCP free, 10 of 10 links had ended on TCP within 75 s. Now 6 of 20 did. Five returned to UDP after 0.4 s, and nine never moved.

**Cause.** One window without loss during the trial cleared the flag that the `Hello` carries, so the friend tried UDP again at once. Why some links never move is not known.

**Fix.** A passed trial sets the flag at both ends. On real nodes, 6 of 16 links returned at once before, and 0 of 16 after. Five of those 16 still never moved.

**Cost.** None.

**Test.** None in the suites. The runs used `tests/nat/network.py`, with a round trip of 200 ms and 1% loss.

**Also open from that test.** A line that is no longer shaped regains its rate after 35 to 40 s, and not 5, since probes pause for 30 s. With a separate policer for TCP and a burst of 64 to 100 kB,
the trial passed wrongly in 3 of 5 runs.
