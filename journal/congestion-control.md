# Congestion control without state at relays

## Problem

Virtual hops make a circuit's round trip about 2 s. A 5 MB file at 16 Mbit/s lasts 2.5 s, so slow
start never finishes, and a relay may keep nothing per circuit to help.

All figures are from `vesna-sim`, as median / slowest 5% fetch rate in Mbit/s. *Large* is 4,000 nodes
on mixed lines (1,043 fetches), *small* is 1,000 nodes (241). Both replace the keyword searches by
taking their traffic off each line, which makes a run ten times cheaper. Each is one seed; settings
that should not matter moved *large* by up to 0.2 / 0.05, so smaller differences are noise.

## Options

| Design | Network | Rate | Cells dropped |
| --- | --- | --- | --- |
| Slow start from 5 chunks/s, doubling, with delay marks | large | 4.72 / 1.08 | 144,000 |
| **Spare-capacity and delay marks** | large | **6.19 / 1.09** | 159,000 |
| Start at 13 Mbit/s blindly, delay marks only | small | 8.24 / 0.87 | 304,000 |
| The same, and relays pace requests | small | 7.23 / 0.77 | 164,000 |
| Both marks and paced requests | small | 8.66 / 1.31 | 31,000 |
| **Both marks** | small | **8.89 / 1.59** | 32,000 |

Request pacing is commit 6c5be06. Each request names its chunk count in the clear, and a relay
releases requests at the rate of its uplink. It halves the drops of a blind start, as hoped. But a
relay cannot see its friend's downlink that way, it charges its uplink for requests that a later hop
drops, and the wait of the request is simply added to the wait of the data. It also makes relays
parse the transfer protocol. We kept marking.

The hit travels the way that the data will, so it carries the same mark. That, more than the faster
growth, is what helps small files.

## What each further change gained

| Change | Before | After |
| --- | --- | --- |
| Let the rate follow a lower measurement with a 1.5 s time constant | 5.81 / 1.03 | 6.20 / 1.07 |
| The same, steady rate across 7 idle hops | 15.9 | 16.6 |
| Queue target of 250 ms instead of 150 | 5.97 / 1.05 | 6.20 / 1.07 |
| Queue target of 250 ms instead of 400 | 6.08 / 1.03 | 6.20 / 1.07 |

Retransmissions on each of seven hops bunch the arrivals. The rate over 0.7 s swung between 88 and
135 chunks/s on a path of 127, and a window that followed the dips drained the queue.

## Opening in zero round trips

The first design sent no data until the downloader had used a key with both nonces, so that a
replayed open could not make a source send. That costs a whole round trip. It also protects nothing:
the data of a replayed open returns through the replaying friend, who could equally have searched
and opened a circuit of its own. So the first request opens the circuit, and the source's fresh
nonce comes with the first data. A replay still never repeats a key. We did not build the slower one.

## Where the virtual delay goes

Delaying data would hold a window of chunks in memory at each end. Delaying the small cells is
equivalent for an observer: the downloader delays what it sends, and the source what it receives.
The source must delay *everything* that it receives, though. A new reverse route that was used at
once, or an error that stopped the data at once, would tell the neighbour that the end is next door.

## Not done

A chunk's full proof is 2 to 3% of its cell. Sending only the part that differs from the previous
chunk's would save about 2%, but needs ordered delivery, and unordered delivery gained more.
