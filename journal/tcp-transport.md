# A transport for networks that drop UDP

## Problem

One firewall rule against UDP disconnected a node. The replacement has to look like TLS, tell a prober nothing, keep searches out
of bulk's queues, and reach 80% of UDP's fetch rate on 7 hops with 0.5% loss and a round trip of 50 ms each.

## What goes inside TLS

| Option | Verdict |
| --- | --- |
| Messages directly on TLS streams | Not built. It needs a second authentication, since the outer certificate must not be the node's identity, and its own acknowledgments, liveness and joining of connections. Each would be a second version of reviewed code. |
| One QUIC connection that migrates between UDP and TCP | Not built. It would spare a reconnection, but quinn fixes the packet length and the loss thresholds when a connection starts. |
| A session of its own, with the same datagrams | Chosen. Invites, replay protection, versions, padding and rate control are shared. |

The known danger of the last is two loss recoveries on top of each other. QUIC's is turned down to 128 packets or 8 round trips, so
it acts only when a TCP connection stalls or closes, and then resends on another. Data is encrypted twice and read on every arrival:
a relay used 30 s of CPU per GB at 15 Mbit/s, against 9 on UDP.

## How many connections

`bench/line.py --tcp cubic`, Mbit/s from the hit, one run each, debug build, on a machine with a load of 40 to 60 on 32 cores.

| Connections for bulk | QUIC packet | First 20 MB | Second 20 MB | 60 MB |
| --- | --- | --- | --- | --- |
| UDP | | 13.5 | 15.7 | 16.6 |
| 1 | 4.2 kB | 2.5 | 2.4 | |
| 5 | 4.2 kB | 9.6 | 11.3 | 11.6 |
| 8 | 4.2 kB | 12.8 | 11.8 | 13.2 |
| 8 | 8.6 kB | 13.8 | 12.7 | 14.5 |
| 12 | 4.2 kB | 13.0 | 13.8 | 13.6 |
| **12** | **8.6 kB** | 14.4 | 14.1 | 15.7 |
| 16 | 4.2 kB | 13.9 | 13.6 | 15.5 |
| 5, with BBR | 4.2 kB | 14.3 | 14.2 | 15.4 |

The first guess was six connections in all, as in a browser. That is enough only with BBR, which an unprivileged program cannot
count on and Windows does not use by default. Thirteen are more conspicuous, which is the price of the target. Longer packets
probably help because quinn drops a packet that 128 others have overtaken; that was not confirmed. A kernel backlog of 2 KiB
instead of 8 cost 10% with 8 connections, and 32 KiB gained nothing with 12.

The release build, three runs each, at a load of 60 to 120:

| Mbit/s, median (range) | 5 MB | 20 MB | 200 MB |
| --- | --- | --- | --- |
| UDP | 10.6 (7.7 to 11.3) | 14.3 (14.0 to 15.0) | 17.1 (16.7 to 17.3) |
| TCP, CUBIC | 9.3 (8.9 to 9.9) | 12.7 (12.4 to 13.1) | 14.9 (14.5 to 14.9) |
| TCP, BBR | 6.6 (5.4 to 11.4) | 10.6 (7.0 to 12.3) | 15.4 (15.2 to 15.9) |

Why BBR's short downloads were slow in these runs is not known.

## Measuring the line through TCP

A probe on one new connection measures slow start: 2 to 7 Mbit/s on lines of 20. Without any probe, the first 20 MB ran at 5.4
Mbit/s instead of 8.2. Probing on all connections gave 18 to 21 at seven of eight nodes, and 8 at the last, so the first download
gained little (8.5). Measuring four times and keeping the best raised it from 7.7 to 9.6.

Delay samples come from a ping on the first connection. It has no backlog, so the rate control sees the modem's queue and not TCP's.

## What the tests found

A test stalls the bulk connections and times the searches.

- QUIC's losses reached the rate control, and searches were dropped: 586 of 640 arrived. A loss on TCP says nothing about the line,
  and is no longer reported.
- Searches took up to 908 ms. Without send fairness, quinn finishes the stream that it is sending before one of higher priority, so
  a search left behind a retransmitted bulk message, on a stalled connection. The first connection now takes that remainder too.

## What a prober sees

| Option | Verdict |
| --- | --- |
| A secret in the `ClientHello`, and silence without it | A TLS port that never completes a handshake is itself rare. |
| Reading a length and then that many bytes before refusing | The wait reveals our framing. |
| Judging the first TLS record, and parsing HTTP if it is not a friend's | Chosen at first, and [replaced](silent-tcp-port.md). The answer depends on HTTP's syntax alone. |

The fingerprint is that of rustls. Imitating a browser needs another TLS library.

## Falling back and returning

A change of transport is a new connection, so circuits on the link see it go down once. UDP and TCP are dialed side by side,
because a TCP dial that hangs must not delay the UDP dials that keep a NAT open. A censor that passes each UDP handshake and drops
the rest would make a link flap every few seconds; with the backoff, a test of an hour has it on TCP for more than 97% of the time.

With a proxy, UDP is off entirely. A node that also dialed directly would show the addresses that its user meant to hide.

## The poller

`mio` replaced a hand-written `poll` and wake-up socket. `polling` needs `unsafe` to register a socket. A busy node must not wake on
datagrams, so it deregisters its UDP socket while it reads once a tick. Three alternating runs, old and new link layer:

| | Before | After |
| --- | --- | --- |
| Relaying, Gbit/s per core (`examples/relay`) | 2.41, 2.40, 2.28 | 2.25, 2.36, 2.42 |
| Nine links with a search every 50 ms, % of a core | 0.54, 0.54, 0.54 | 0.55, 0.56, 0.58 |

Without kernel timestamps a node reads on arrival. The first test of that passed with the rule removed, since bulk makes ticks
short. The present one restarts a node among busy friends; without the rule it estimates 340 Mbit/s for a line of 100.
