# A handshake failed for minutes on a small MTU

**Found by** an independent test of connections between friends.

**Symptom.** With 900 bytes of UDP payload and no TCP, some pairs were still offline after 150 s.

**Cause.** Each half of a handshake datagram had a random length of up to 1,232 bytes, so all of them rarely fitted.

**Fix.** After the first dial, two in three keep every datagram of both ends within 832 bytes. The dial says so by its datagram index. Inferring it from the lengths changed the answer to a tenth of first dials too.

**Cost.** Repeated dials have a narrower range of lengths. Release 0.3.0 answers them with long datagrams.

**Test.** `handshake_passes_a_small_mtu_within_two_dials`.
