# UDP that was policed to 500 kbit/s sometimes never moved to TCP

**Found by** an independent test of [the changes for throttled lines](../throttled-lines.md), which had caused it.

**Symptom.** 5 of 16 links stayed on UDP beside a free TCP. In virtual time, 3 of 36 had not moved after 90 s.

**Cause.** A policer's bucket refills after each cut of the rate. The estimate then grows past 70 kB/s, and one window delivers that much, which reset the score. The dropped probes that used to raise it are paused.

**Fix.** For 20 s after loss without a queue, a used estimate counts as slow, and only a mean of five windows or 105 kB/s resets the score. All 36 links move within 54 s. Ten of ten on real nodes moved, after 20 to 77 s of a download.

**What failed.** Without the condition on the loss, nine senders to one ADSL downlink moved to TCP.

**Cost.** None measured.

**Test.** `udp_that_is_policed_to_500_kbit_moves_to_tcp_once_and_stays`.
