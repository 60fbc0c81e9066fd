# A download kept more than 8 circuits

**Found by** an independent check of clients' histories.

**Symptom.** After a relay had paused for 3.5 s at its start, a download from 14 holders had 13 or 14 circuits to its end.

**Cause.** While no hit delivers, a download tries more at once, as a defense against false hits. None was closed when all then delivered.

**Fix.** Beyond 8 circuits that have delivered, the slowest are closed at the next poll, within 250 ms. Their routes stay as spares.

**Cost.** None.

**Test.** `trials_beyond_the_circuit_limit_close_once_they_deliver`.
