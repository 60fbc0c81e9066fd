# A TCP port that strangers cannot recognize

## Problem

The port imitated an empty web server. Every node presented a P-384 certificate for `localhost`, valid for exactly 3,650 days, and the
same 404, so one scan of a country listed its members. Each stranger's handshake also cost the event loop a signature. An imitation
whose source is public can always be told from the original, so the port now sends nothing, as the UDP port does.

## Where the secret goes

| Option | Verdict |
| --- | --- |
| No TLS: the sealed datagram first | The simplest, but TCP is for networks that block what looks random. |
| A hand-written imitation of the TLS handshake | It spares the second encryption. It is also a home-made protocol that must fail as TLS does when a censor flips a bit. Not built. |
| A token as the output of rustls's generator | It is not bound to the key share, so whoever intercepts one can use it in a `ClientHello` of their own. |
| The same nonce in the random and the session ID, and the random replaced on the wire | Chosen. The token covers the whole record, and rustls runs unmodified at both ends. |

rustls takes its generator as a `&'static`, so the nonce reaches it through a thread-local. If a later rustls fills the fields
differently, sealing fails and so does every TCP test.

A token has no time in it, because the two clocks are never compared. The first connection has the dial's serial number, which is stored.
The twelve further ones arrive in any order, so they have the session's serial and a number in a window of 64; after a restart the
session is gone, and they are void. That also removed the ping by which each new connection used to identify itself.

A stranger's connection has no timeout, since a port that closes after exactly 10 s is a fingerprint too.

Nobody but the friend sees the certificate now, so it is padding, and `rcgen` and `httparse` left the link crate, with 20 other packages of
the lock file. The listener signs with a key derived from the secret, so a dialer no longer hands its sealed dial to whoever answers.

The `ClientHello` had 297 bytes, because the `ring` provider has no post-quantum share. The default provider needs a large C library, also
for the Windows build; `ml-kem` and 80 lines give the same groups. The result was not compared with a capture of another rustls client.

## Proxy and `listen`

A friend could dial past the proxy, and a TCP dial left from the default route's address. Accepting and then ignoring a connection
still sends a SYN-ACK from the real address, so with a proxy the port is closed. Accepting from loopback only was the first plan. It is
needed only for an onion service, so it is done only if one is advertised.

`SO_BINDTODEVICE` would force the interface as well as the address. It exists on Linux only, and it would take a node that listens on its
LAN address out of a VPN that covers it today. Not used.

## Descriptors

100 friends with 13 connections each need 1,300. Refusing the excess would make dialers retry every 5 s and never probe, so each end
announces its share of 240.

## Throttled UDP

The first rule was: the link's estimate is below 70 kB/s, or a fifth is lost, for 8 s. It moved 4 of 9 links to TCP when nine friends
filled one downlink of 6 Mbit/s. Of 4,464 windows of 2 s on such busy lines, 182 looked slow, with estimates down to 20 to 30 kB/s, but
only one was lossy.

The receiver could tell the two cases apart by its total rate, but saying so would show a friend how busy it is. So the 8 s apply only to
heavy loss or to less than 24 kB/s, and any other low rate must last 40 s without one fast window. That moves no link in the same test, and
moves a link behind a shaper or a policer of 8, 16 or 50 kB/s. With an nftables policer of 16 kB/s, set-up and a download of 3 MB took 23 s;
12702c6 had not finished after 10 minutes.
