# Relaying, for each core

**Target:** 3 Gbit/s for a whole node. **Missed.** The limit is the work for each packet of 1,400 bytes, most of it inside quinn.

All figures are CPU time on a virtual Xeon with a load average of 80 to 190 on 32 cores, so only alternate runs compare. It has no instruction counters.

| Part of a relay's samples in `examples/relay`, `release` | % | Could be |
| --- | --- | --- |
| quinn, with its B-trees and heaps | 28 | Per packet |
| AES-GCM, twice | 17 | 9 is the bulk loops, and the rest is per packet |
| The kernel, with GSO and GRO | 16 | Copies, and zeroing pages |
| Copies | 14 | 7 is two cold copies of each message: from quinn's chunks, and into its packets |
| The allocator, and the counts of `Bytes` | 15 | quinn splits and shares a buffer for each packet |
| The mask | 4 | `aes` 0.9 broadcasts its round keys for VAES on each call, also for one block. It is 3 with LTO. |
| The rest of the link layer | 6 | |

In a whole node of the test network, `vesna-proto` adds about 3%. That node relayed 1.4 Gbit/s, with the line emulator's copies and heap in its CPU time.
The roofline is the bulk cipher, the kernel and two copies: a third of the above, or about 7 Gbit/s.

| Attempt | Gbit/s per core, link layer alone | Kept |
| --- | --- | --- |
| Before | 2.43, 2.54, 2.47, 3.05, 2.52, 2.39, 2.15, 2.15 | |
| Read the streams after 24 packets, while their buffers are cached, and not after 512 KiB | 2.62, 2.67, 2.59, 2.98, 2.45, 2.49, 2.54, 2.32: +5%, and worse in two of eight pairs | Yes. The allocator falls from 9% to 5%, and the pool from 192 buffers to 88. |
| That with the `dist` profile | 2.53 and 3.65, against 2.52 and 2.88 | It is what is shipped. |
| That with packets of 8,400 bytes, which only loopback carries | 4.79, 5.18, 4.76, 4.72, 4.69 | No |

So only longer QUIC packets give a factor. On a real path, one packet would have to span six datagrams, and be lost with any of them. That pays
only on a link without loss and far above 100 Mbit/s, which no volunteer has: at 100 Mbit/s, relaying takes 5% of a core. It was not built.

A wrong guess: cache misses on the packets' buffers looked like 15%. Most of them are on the messages, which wait in the queue for their turn.
