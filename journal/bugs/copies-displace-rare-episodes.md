# Copies of popular episodes displaced rare ones

**Found by** an independent check of clients' histories.

**Symptom.** Behind a relay of 1 Mbit/s, 14 holders had episodes 1 to 8, and two had the other 14. Every search was `complete` with 16 to 21
files.

**Cause.** A relay queued 24 redundant hits of a query, and counted a file's first hit together with the duplicates. The searcher checked a
sample only from 24 files.

**Fix.** The queue counts first hits and duplicates apart. That alone failed on 1 of 8 seeds, since a relay tells files only by a tag of 12
bits. So a sample of 24 hits is checked by a page too, below 200 queries a second.

**Cost.** In a quiet network, a search for a popular file floods one more query. A friend can queue twice as many redundant hits for one
query.

**Test.** `copies_of_popular_episodes_displace_no_rare_one_at_a_slow_relay` in the simulator.
