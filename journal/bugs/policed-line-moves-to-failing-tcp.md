# A policed line moved to TCP that kept failing

**Found by** an independent test of the [fix for throttled UDP](throttled-udp-reports-not-found.md), which extended it to receivers behind a NAT.

**Symptom.** On a line that is policed to 128 kbit/s for all protocols, the link timed out about every 10 s.

**Cause.** TCP does worse than UDP behind such a policer, and nothing moved the link back.

**First fix.** The move is reverted if TCP times out within a minute, or delivers less under heavy loss than UDP did. The sender reports the latter
with `UdpThrottled(false)` on TCP, which earlier releases ignore. Throttling is then ignored for 2 minutes, doubling up to 2 hours.

| kbit/s | Share of the line in seconds 30 to 90, before | After |
| --- | --- | --- |
| 128 | 10 to 29%, with 3 to 6 outages | 31 to 77%, with one |
| 256 | 26 to 37% | 61 to 86%; 22 to 79% in an independent test |
| 512 | 38 to 73% | 39 to 92% |

**Cost.** An unrelated outage within a minute of a useful move leaves the link on throttled UDP for 2 minutes.

**Regression.** That test also found that a later outage of 15 s reverted the move, since its length counted as the connection's age. Only a
TCP connection's own timeout counts now (`late_outage_does_not_revert_a_move_to_tcp`).

**What that left.** Only a trial shows whether TCP is policed too, and it replaced the UDP connection. Each took 10 to 50 s and mostly ended with a short outage.

**Second fix.** TCP is measured beside UDP for at most 3 s, and replaces it only if it is clearly faster. [Throttled lines](../throttled-lines.md) has the design, its figures and its cost.

**Tests.** `move_to_failing_tcp_is_reverted_and_tried_again_later`, `move_is_reverted_only_if_policed_tcp_delivers_less_than_udp`,
`trial_of_tcp_does_not_interrupt_a_policed_link` and `link_moves_to_tcp_that_is_three_times_as_fast`.
