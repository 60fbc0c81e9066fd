# Lanes, ticks and acknowledgments

## Problem

The protocol owns the queues, so the link layer must hold almost nothing. A node has 1.5% of a core for searches, and an ADSL
downloader has a twentieth of its downlink for acknowledgments. Every hop's delay is paid seven times.

## Keeping QUIC empty

| Option | Verdict |
| --- | --- |
| Write a whole message, and gate QUIC through its congestion window | With data pending and the window shut, quinn sends no ACK either. With it open, every ACK is filled with bulk. |
| Give QUIC only the bytes that may leave now, and poll it only when something is due | Chosen. The window is infinite, and the controller only counts. |

The first version granted the uplink's budget before writing. A friend that withheld stream credit would have taken the whole budget
of a slow line in every turn, and sent nothing. Only what QUIC accepts is counted now.

## One stream for each bulk message

At 20 Mbit/s and 0.5% loss, a packet is lost every 120 ms, and its repair takes about 100 ms. One ordered stream is therefore stalled
most of the time, on every hop, and each stall ends in a burst that relays mark as a queue.

`vesna-testnet`'s `idle-hops` line, Mbit/s from the hit, three runs each:

| Bulk lane | 5 MB | 20 MB | 80 MB |
| --- | --- | --- | --- |
| One ordered stream | 7.7 to 8.0 | 10.8 to 11.7 | 14.8 to 15.5 |
| The same without loss, one run | 8.3 | 13.7 | 16.8 |
| One stream for each message | 8.4 to 8.8 | 13.4 to 13.9 | 16.5 to 16.6 |

The price is in the protocol: a circuit can no longer take a gap for a drop at once, and waits 600 ms. Parity packets would have kept
the order, at 8% of the line; they were not tried.

## Reading on a tick

In virtual time, with nine friends:

| | On arrival | On a tick |
| --- | --- | --- |
| Wake-ups a second, searches only | 187 | 20 |
| The same, uploading at 12 Mbit/s | 240 | 40 |
| The same, at 100 Mbit/s | 529 | 90 |

On 50 real processes with 100 searches a second and the peak's fetches, three alternating runs each on a shared machine:

| | On arrival | On a tick |
| --- | --- | --- |
| CPU per node | 4.24 to 4.66% | 2.11 to 2.26% |
| Search latency, median | 2.13 to 2.27 s | 2.39 to 2.43 s |

QUIC's timers run 50 ms late, since the friend's tick would otherwise cause needless loss probes.

## Delayed acknowledgments

Uplink kbit/s that a full download from nine friends adds to the searches:

| Downlink | ACK in every turn | ACK held for a packet to ride on |
| --- | --- | --- |
| 100 Mbit/s | 270 | 94 |
| 16 Mbit/s | 120 | 42 |
| 6 Mbit/s, with 0.8 up | 93 | 1 |

On real processes at peak, packets with only an ACK were 2 to 7 kbit/s in every class of line.

## Where the time goes

With searches only, on 90 processes, the link layer was 38% of the loop's thread, or 0.9% of a core: 19% receiving, 14% sending and
4% sleeping and waking, with the line emulator. The cost is now for each packet, so only a longer search tick would lower it.

An unshaped relay's profile is flat: AES-GCM about 17%, copies 9%, the allocator 9%, and the rest spread over quinn and the kernel.
One allocation for each received batch would save a few percent, but would let a friend pin 64 kB with each out-of-order byte.
