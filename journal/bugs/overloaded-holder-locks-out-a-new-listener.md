# An overloaded holder locks out a new listener (open)

**Found by** an independent test of the changes to transfers.

**Symptom.** Five users have eight downloads each from a holder of 400 kbit/s. A sixth did not finish its small files within 220 s in 4 of 4 runs, against 2 of 4 before [admission](../full-line.md) was added.

**Cause,** from the code. The holder admits few new circuits, at random, and the newcomer's one retry in 45 s competes with dozens of the others. Nothing tells the holder whose they are.

**Fix.** None was attempted. A shorter backoff for a node that has no other download would be the first thing to try.

**Test.** `tests/known-issues/overloaded_holder_locks_out_a_new_listener.py`, expected to fail.
