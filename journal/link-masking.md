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

## The lengths of a whole connection

Only the handshake's lengths were random. Every link then sent about a hundred probe packets of 1,232 bytes, MTU probes of 1,331,
1,391, 1,421 and 1,452, and idle packets of 34 to 37, so one rule at a provider could list the friendships.

| Option | Verdict |
| --- | --- |
| A random length for every full packet | Rules out segmentation offload, which more than doubles a relay's throughput. |
| A random MTU for each connection, and padding for short packets | Chosen. |
| A binary search toward the random MTU | Its midpoints keep fixed ratios. One probe replaces it; a path below that length stays at about 1,220. |
| Random, unauthenticated padding | A changed byte that is still acknowledged would identify the protocol. The padding is a keyed hash. |

The padding's length took one of the four check bytes, so a full packet has no new overhead. In 100 connections, no length from
200 up now occurs in more than 15, and none makes up 2% of the packets in more than 8. Without the change, 1,452 is in all 100.

The cost, in virtual time, for a 12 Mbit/s line with nine friends, as the mean of 20 seeds:

| | Unpadded | Padded |
| --- | --- | --- |
| Upload goodput, Mbit/s | 11.400 | 11.385 |
| Searches of 450 bytes, kB/s sent | 94.4 | 95.7 |
| Acknowledgments of a 50 Mbit/s download, kB/s | 3.8 | 5.4 |
| Idle, B/s sent | 84 | 126 |

The shape remains: random bytes, a burst at the start, and short packets in a narrow range. A trained classifier is not defeated.

## A code that leaks

An acceptor's beacon was sealed with the code's secret, so a member who logged beacons and later read the messenger learned the
acceptor's addresses. The code now holds a public key, and the beacon is encrypted to it. That leaves 23 of 55 bytes, hence a 32-bit
MAC and no serial number. An inviter pays one X25519 operation for each locator and open invite. A short tag would avoid that, but
would let a holder of the code recognize the beacon, and so the friend of the acceptor that logged it would know who accepted.

The acceptor also answered dials under the code's secret, and a TLS server shows its key first. It now answers only under the
secret of its own last beacon. Recorded handshakes still open to the code: hiding the acceptor's public key in them needs
Elligator, and they show nothing but two IP addresses that the recording has anyway. Beacon keys are not ratcheted, because both
ends would have to store each step before using it, and a seized record already has the friend's addresses.

## Observed addresses, again

"The only friend able to judge is believed" let a friend make itself the only one, by connecting over IPv6 and reporting an
IPv4-mapped address, or just by being first online. Always requiring two friends would strand a newcomer with one friend, and any
node with one reachable friend after a change of address. An entry friend is already trusted with more, so it alone is believed.

## Idle links

A ping every second is too much for 1 GB a month with nine friends. Pinging every 8 s after 10 s without a message still gave
1.7 GB in virtual time: jitter made the uplink's controller ask for samples, and each probe's report counted as traffic and
allowed the next probe. Without both it is 0.76 GB on lossy mobile lines. A real node with `relay = false` and nine idle friends on
loopback used 74 kB in 6 minutes, which is 0.55 GB a month. The price is that an idle link's loss takes up to 14 s to notice.
