# A relay that fell behind exceeded the bound on memory

**Found by** the checker, in `busy-relay`.

**Symptom.** The hub in front of the sources used 57 to 64 MB, against a bound of 50.

**Cause.** Two, both after the process had waited for a core.

1. The emulated line read its real socket without limit, and gave the node 512 packets for each call. At the peak it held 14,547 packets,
   of which 13,795 had already left the line. So this was not [the modem's queue](../measurements/scale.md#memory-in-busy-relay): a real node has those
   packets in the kernel's buffer, or loses them.
2. After such a loss, one packet opens every earlier QUIC stream of its link. The node reserved a whole message for each at once.
   With the first cause removed, heaptrack showed 22 MB of message buffers, against 6 MiB that the queues may hold.

**Fix.** The line stops reading while the node has not taken 512 packets that are due. The kernel then drops what exceeds its buffer, as it
does for `vesna run`, so the scenario is harder than before. A message gets its buffer with its first byte.

One run of a `dist` build then had no violation and 42.5 MB, on a machine that was 98% busy. Its anonymous memory was 26 MB, against 30 to
45 before. A `release` build has about 5 MB more of code, and was not run again.

**Failed attempt.** The first change alone left 51.5 MB.

**Cost.** None for the node. On a busy machine, a run now reports kernel drops.

**Tests.** `bulk_messages_whose_packets_are_all_missing_take_no_buffer`, and `packets_that_a_slow_node_has_not_taken_stay_in_the_kernel`,
which counted 10,000 packets before.
