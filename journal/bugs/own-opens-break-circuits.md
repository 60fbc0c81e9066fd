# A node's own requests broke its circuits as congested

**Found by** the simulator's `queues.rs`, on seeds that CI does not run (`VESNA_SEED_FACTOR=12`).

**Symptom.** A node on an uplink of 1 Mbit/s started 150 downloads, and circuits broke as `congested` on idle relays, in 12 of 48 seeds.
After a relay's restart, a download from a fast holder so waited for over 20 s, in 1 of 24.

**Cause.** The system, and not the tests. Until its source replies, about 2 s later, every request of a circuit is an open cell, up to ten a
second. Dozens of new circuits sent more than the uplink's share for control cells. The node's own queue refused the rest, and each
refusal cost 15 to 29 s.

**Fix.** The open cells of all downloads share a budget of 12% of the uplink. A circuit's first request and its keepalives always leave, so
no download waits for another. The queue's length cannot serve for this, since cells reach it only after their virtual hops.

**Cost.** Many circuits that start together on a slow uplink request less in their first round trip.

**Test.** `opens_of_a_batch_do_not_overflow_the_own_uplink`. The two tests above now pass on all of those seeds.

**A third failure is the test's.** On seed 8 of 24, `source_with_a_full_uplink_seals_at_most_3_mib_ahead` keeps its bound and has no break,
but 3 of 16 downloads lack their last 5.3 MB together at its 26 s. That time is no promise, and the test is unchanged.
