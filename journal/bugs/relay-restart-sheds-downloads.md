# After a relay's restart, a full line shed the downloads that it had carried

**Found by** an independent test of the core, with 600 downloads from a holder of 25 Mbit/s and a relay that was killed for 16 s.

**Symptom.** 10 s after the relay's return, 7 to 20% of the downloads had not advanced, and were `congested`.

**Cause.** All circuits reopened within 3 s, several for each download, at the rates of old marks. The queue has room for 180 cells. The link took the starved ones for a lasting
overload and shed circuits after 2 s, which then waited for 15 to 29 s.

**Fix.** A slow download reopens one circuit at its measured rate, and takes one chunk in its first 5 s. A link sheds nothing during a burst of 6 s, and a refusal just after an outage
is retried within 3 s. [The measurements](../full-line.md#a-relays-return) have each change's gain, the cost, and one case that still misses the target by a point.

**Test.** `downloads_of_a_full_line_advance_within_10_s_of_a_relays_return`, in which 451 of 489 resumed before the fix, and `burst_of_5_s_sheds_nothing`.
