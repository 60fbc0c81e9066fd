# Hiding QUIC from strangers

## Problem

QUIC names itself in its first five bytes, answers any stranger, and starts with datagrams of 1,200 bytes. A censor can find nodes
by reading packets, by probing ports, or by replaying what it has recorded. The friends' clocks may be hours apart, and a node may
have restarted since the recording.

## The outer layer

| Option | Bytes a packet | Verdict |
| --- | --- | --- |
| A second AEAD around every packet | 28 | Encrypts all data twice. Kept for handshakes and trains, which are rare. |
| Mask the header with a keystream from a sample, and append a tag | 8 | Several AES blocks, and no room for feedback. |
| One AES block over the end of QUIC's own tag and a trailer | 10 | Chosen. |

A 1-RTT packet without a connection ID is already pseudorandom except for three bits. Its tag is a free nonce, so the block needs
no counter. Four zero bytes in the block select the connection, and the other six are the delay feedback that the rate control
needs anyway. A 32-bit check is enough, because the trailer is used only if QUIC then accepts the packet as authentic and new.
Unmasking was 1% of a relay's profile.

Each connection has a private quinn endpoint with a constant placeholder address. That removes connection IDs, path validation and
every response that an endpoint sends by itself.

Padding cannot hide the first datagram's length, which is already within 32 bytes of IPv6's minimum MTU. Cutting each handshake
datagram in two at a random offset can. It doubles the chance of losing one, which costs 300 ms.

## Replays

| Option | Verdict |
| --- | --- |
| A timestamp within a window | Fails with clocks hours apart, and a replay within the window passes after a restart. |
| A challenge | Is a reply. |
| A stored, increasing serial number for each friend | Chosen, as in WireGuard. It follows the sender's clock and is never compared with the receiver's. |

A serial number alone leaves two gaps. Dials that were recorded but never arrived stay valid, so `Hello` carries the sender's
current number and voids them. A node restored from an old disk with a slow clock is locked out, so `Hello` also carries the highest
number seen, and the friend's own dial brings it back.

**A wrong guess.** The first version moved a connection to the source of any packet that QUIC accepted, reasoning that QUIC drops
duplicates. The replay test failed at once: its capture included packets that were still in flight, so the copy arrived first, and
the node sent its traffic to the stranger. That is a cheap probe for anyone on the path. A move now needs 300 ms of newest packets
from one new address and none from the old. A real address change stalls for that long.

## Invites

The code's secret stays in a messenger's history, so it must not be the mask key for ever. A key from the TLS exporter differs for
each attempt, and a crash between the two ends' writes would leave them with different keys. The inviter therefore draws the
permanent secret with the invite and sends the same one on every attempt. A test crashes either end at twelve points of the
exchange.

**A bug from this.** The record dropped the invite's keys as the link came up, while the first connection still sealed its trains
with them. No fresh friendship ever measured its rate, and 5 MB across 7 hops took 17 s instead of 5.6. All rate tests had made
their friendships without invites; a benchmark through the command line found it.

## Observed addresses

Telling friends to dial whatever address one friend reports would let that friend name its own, and collect the addresses of the
others. A report needs a second witness whenever there is one. For the same reason a beacon's addresses have a 64-bit MAC, which
costs the room of one IPv4 address.

## The cost of dialing

With QUIC's retransmissions, a dial is five datagrams. Four offline friends with four addresses each would take about 6% of an
ADSL uplink for ever. Dials are now sent once after the first 8 s, which leaves 0.7 kbit/s for each address.
