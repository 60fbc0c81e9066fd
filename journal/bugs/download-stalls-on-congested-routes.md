# A download reported congestion after 40 s

**Found by** the checker, on seed 5 of `faults` at 2fc988c. The harness was on time.

**Symptom.** Operation 5825 advanced at 26.4 s, and lost its circuit to a fault at 32.7 s. Three more circuits ended as `congested`, and the
next chunk arrived at 69.8 s. The limit is 30 s. One run each at 9e23426 and 9f3e819 had no stall. At 7f0a45b, the simulator showed it on
the same scenario with one of six `--seed` values, 5, for two downloads from the same holder, whose uplink of 1.8 Mbit/s was full.

**Cause.** In the simulator, each circuit had passed only keepalives for 18 and 23 s when a link went down. That break was reported in time.
But the next circuit had its own 14 s until the status said `congested`, and its own 25 s until the event did. The real run was not traced.

| Option | Result |
| --- | --- |
| Break every circuit after 14 s without a chunk | [Tried earlier](starved-download-shows-no-reason.md): one of 2,000 healthy circuits broke by chance, against the promise about rotations. |
| Carry all of the time over to the next circuit | Not built. It leaves a healthy new route about 2 s, and then delays it by 15 to 29 s. |
| **Carry over less than 14 s, and report a longer time with the break** | The successor always has 11 s. With a break after 4, 9, 13, 18 or 22 s of starvation, the event comes within 30 s of the last chunk, the retry included. The first of these took 31.45 s before. |

The inherited time counts only once the successor has received a cell, so a dead route is still reported as `timeout`.

**Since replaced** by [a break after 12 s](starved-download-shows-no-reason.md), which needs no inherited time.

**What a liar gains.** A source or a relay could always end a circuit as `congested`. A successor that is starved too now closes up to
14 s earlier, which tells a relay that it has replaced another circuit.

**Tests.** `break_of_a_starved_circuit_does_not_postpone_the_report_of_congestion`, and
`route_that_follows_a_starved_circuit_has_time_for_its_first_chunk`, which guards against the second option.
