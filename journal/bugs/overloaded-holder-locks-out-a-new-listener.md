# An overloaded holder locks out a new listener (open)

**Found by** an independent test of the changes to transfers.

**Symptom.** Five users have eight downloads each from a holder of 400 kbit/s. A sixth did not finish its small files within 220 s in 4 of 4 runs, against 2 of 4 before [admission](../full-line.md) was added.

**Cause.** Such a line carries about seven circuits. A circuit's rank is fixed, so those that survive are the lowest that were ever admitted, and the threshold falls to 0.05 without shedding them.
A newcomer has to draw a rank below that, and is then the first to be shed. Nothing tells the holder whose a circuit is. We had blamed the backoff of 45 s, which is wrong.

**Attempts.** In the simulator, the others have 4 or 8 downloads each from 400 kbit/s, or 16 each from 1 Mbit/s. *Served* counts the runs in which the four files arrive within 600 s, and the last column
is the verified share of 2 Mbit/s under 800 downloads, at a relay and at a holder, on one seed.

| Change | Served | Within 120 s | Verified, % |
| --- | --- | --- | --- |
| None | 0 of 36 | 0 | 75; 82 |
| A backoff of 15 to 29 s | 0 of 36 | 0 | 76; 82 |
| Six times the gate's least allowance | 1 of 36 | 0 | 73; 78 |
| The first eight retries after 2 to 6 s | 0 of 24 | 0 | 75; 81 |
| Those retries, and one admission in 4 s | 2 of 24 | 0 | 73; 79 |
| Ranks that drift, so that every circuit is shed within 120 s | 0 of 24 | 0 | 75; 81 |
| A drift of 60 s, 16 quick retries, and one admission in 10 s | 11 of 24 | 0 | 77; 81 |
| A drift of 30 s, eight quick retries, and one admission in 5 s | 15 of 24 | 1 | 73; 80 |

None was kept. Only a quick drift helps, and it sheds a recording that is being played as often as any other download. Admission stays, because a line without it carried as little as 16% verified bytes.

**Test.** `tests/known-issues/overloaded_holder_locks_out_a_new_listener.py`, expected to fail.
