# A policer with a large burst passed the trial of TCP

**Found by** the second reading of [a changed test](../changed-tests/throttled-lines.md).

**Symptom.** With separate policers of 128 kbit/s for UDP and TCP, and a burst of 64 to 100 kB for TCP, the link moved to TCP and back.

**Cause.** The whole trial of 72 kB fitted the bucket.

**Fix.** A trial has up to three rounds, and each must pass. Each is paced twice as fast as the one before, because 0.3.0 ends a handshake after 4 s. On real nodes with a burst of 100 kB, 2 of 4 links were interrupted twice before, and 0 of 4 after.

**Cost.** A useful move comes about 1 s later, and a trial sends up to 630 kB. No trial of a finite length empties every bucket: one above 128 kB can still pass, and that move is reverted.

**Test.** `trial_of_tcp_does_not_interrupt_a_policed_link`, with buckets of up to 128 kB.
