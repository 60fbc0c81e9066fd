# A download stalled for up to 32 s after its link had moved to TCP

**Found by** an independent test of the [fix for throttled UDP](throttled-udp-reports-not-found.md).

**Symptom.** A policer of 16 kB/s started on an entry's UDP during a download. In 5 of 18 runs, the next byte came 21 to 32 s after the
move to TCP.

**Cause.** Beside the pacer's backlog in that file, there were two. The uplink kept the estimate of 10 kB/s, at which TCP's handshakes and
probes took seconds. And [just after a fast transfer](shared-downlink-is-taken-for-throttling.md) the move took over 30 s, so the circuit
broke as `Congested`, and waited 15 to 29 s for its retry.

**Fix.** The move raises the estimate to the uplink's peak, up to the 1.6 Mbit/s of an unmeasured line. A link that loses 20 times what it
delivers is throttled after 8 s, also just after a fast transfer. In 108 runs, the median move took 8 s, and the next byte at most 7 s more.
The first change alone left 3 of 96 runs above 15 s.

**Cost.** A line that has truly become slower than 560 kbit/s is overloaded for a moment whenever a link moves.

**Tests.** `move_to_tcp_restores_the_uplink_that_the_policer_has_cut` and `only_nearly_total_loss_is_severe_just_after_a_fast_transfer`.
