# A download got no byte for 43 s on congested routes (open)

**Found by** the checker, on seed 5 of `faults` at 2fc988c. The harness was on time.

**Symptom.** Operation 5825 advanced at 26.4 s, and lost its circuit to a fault at 32.7 s. Three more circuits ended as `congested`, and the
next chunk arrived at 69.8 s. The limit is 30 s. One run each at 9e23426 and 9f3e819 had no stall. At 7f0a45b, the simulator showed it on
the same scenario with one of six `--seed` values, 5, for two downloads from the same holder, whose uplink of 1.8 Mbit/s was full.

**Cause.** In the simulator, each circuit had passed only keepalives for 18 and 23 s when a link went down. The next circuit has its own
`CHUNK_TIMEOUT` of 25 s, so the first `congested` came 33 and 35 s after the last chunk. By the code, the status says `congested` from 14 s
until the break. The real run was not traced.

**Fix.** None. Carrying the time over to the next circuit would leave a healthy new route about 2 s, and then delay it by 15 to 29 s: the
report would be earlier, and the bytes later.

**Cost.** None.

**Test.** `known_issue_break_of_a_starved_circuit_restarts_its_timeout`
