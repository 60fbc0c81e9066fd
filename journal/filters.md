# Filters

## Problem

Users report filters that select one JA4, that block an address after more than three TLS handshakes within 400 ms, and that freeze a flow after
about 25 packets. With rules that imitate the last two, a link was up for 5 s at a time and moved no byte, and the advice was to forward a port.
No real censor was tested.

## Handshakes

`Resumption::disabled()` also removed the `session_ticket` extension. It is sent again, and no ticket is stored.

| Option | Verdict |
| --- | --- |
| Twelve connections at once, and one at a time only after a link has frozen | Not built. The first burst costs 120 s, and every restart repeats it. The burst is also a signature by itself. |
| One every 500 ms | Chosen at first, and replaced by the token bucket below. |
| Keeping the connections open for longer than 20 s | Not built. It would save under 1 s on a download after a pause. |

`bench/line.py --tcp cubic`, 7 hops, debug builds of 0e748369 and adf11f01, alternately, three runs each, at a load of 27 to 119 on 32 cores. Mbit/s from the hit:

| Download | At once | Every 500 ms | Median time |
| --- | --- | --- | --- |
| 5 MB, just after the links came up | 10.9, 11.1, 11.1 | 6.4, 7.3, 7.2 | 3.6 to 5.6 s |
| 5 MB, next | 10.5, 10.2, 9.3 | 10.4, 10.9, 9.1 | 3.9 to 3.9 s |
| 20 MB, next | 14.5, 14.1, 14.1 | 13.7, 13.3, 10.7 | 11.4 to 12.0 s |
| 5 MB, after 25 s idle (`--idle-s 25`) | 10.1, 10.2, 10.6 | 8.6, 8.3, 7.5 | 3.9 to 4.8 s |
| 20 MB, after 25 s idle | 14.2, 14.1, 13.3 | 13.3, 13.8, 12.4 | 11.4 to 12.1 s |

The third run of the new build had the highest load. The link is up as early as before, since that needs only the first connection; all thirteen take 6 s instead of
a round trip or two. The guess was 3 s for every download after a pause. The first download costs more than a later one, probably because the probes wait for all connections.

### A token bucket

The limit allows three handshakes at once. One build took the three parameters from the environment. Same benchmark, the first 5 MB, three runs each, five variants at a time, at a load of 50 to 97:

| At once | Interval | Connections before a probe | Mbit/s | The next 20 MB |
| --- | --- | --- | --- | --- |
| 1 | 500 ms | 13 | 6.1, 6.1, 6.4 | 13.4 to 14.0 |
| 12, which the filter blocks | 500 ms | 13 | 9.2, 10.7, 11.7 | 13.2 to 14.7 |
| 1 | 500 ms | 3 | 5.1, 5.2, 7.4 | 12.4 to 13.1 |
| 2 | 450 ms | 13 | 5.9, 6.3, 7.0 | 11.2 to 13.5 |
| 2 | 450 ms | 4 | 5.9, 7.4, 7.8 | 12.7 to 13.8 |
| 3 | 500 ms | 13 | 6.3, 6.5, 6.9 | 13.0 to 13.9 |
| 3 | 450 ms | 13 | 6.6, 7.4, 7.6 | 12.0 to 14.5 |
| 3 | 500 ms | 5 | 6.6, 7.2, 8.1, 9.8, 10.0, 10.0 | 10.9 to 13.9 |
| **3** | **450 ms** | **6** | 8.7, 9.3, 10.3 | 11.4 to 13.1 |

The guess was that an earlier probe would suffice. On three connections it gained nothing, and the burst alone gained little; the two help only together.
New runs of the final code, each beside a run of the code before it, at a load of 51 to 81:

| Download | One every 500 ms | Token bucket |
| --- | --- | --- |
| 5 MB, just after the links came up | 6.5, 6.8, 6.8 | 11.1, 9.2, 10.3 |
| 20 MB, next | 15.0, 13.5, 14.4 | 13.4, 12.9, 14.1 |
| 5 MB, after 25 s idle, twice a run | 7.3 to 9.0, median 8.3 | 8.3 to 10.0, median 8.8 |

The next 20 MB are slower in all three pairs, by 0.3 to 1.6 Mbit/s; the two downloads together take 15.3 to 16.7 s, against 16.8 to 17.8 s. After a pause, most of the loss from 10.2 remains,
since twelve connections still take 4 s. The burst is at the filter's limit, and the bucket belongs to one session: a second link to the same address, or a redial within a moment of a burst, can exceed it.

## A proxy for one friend

| Question | Decision |
| --- | --- |
| Where is a password stored? | In the friends document, which is sealed and backed up. `config.toml` is not sealed. The node's password is bound to the proxy's address, so an edit of the file cannot send it elsewhere. |
| Is the user name secret? | Yes: a pluggable transport takes its keys in either field. Errors no longer repeat the typed address, since people paste `user:password@host`. |
| How does obfs4 get the bridge's port? | `target` replaces the friend's addresses. As one more address it would have been dialed directly after the proxy's removal, and the others would have got obfs4 handshakes. |
| What stops the friend's own dials? | An option in `Hello`, which the friend stores. A signal after `Hello` comes too late, since a link on TCP dials UDP at once. A friend that lies with it only stops dials to itself. |
| May such a friend connect from loopback? | Only if the node has an onion service. |

Two leaks remained at first, with only a warning. `trial-filters.md` has their fixes, and what is inherent.

## The label

One freeze cannot be told from an outage. The evidence is that handshakes keep succeeding and connections keep going silent: three in a row, each within 15 s, to one
process. Two would report UDP that TCP then replaces. A trial with a limit of 20 kB in both directions together showed that the
link then never comes up on TCP, so a handshake that goes silent after TLS counts too. Counting bytes was rejected, because an idle link moves few in an hour. A filter that resets connections, or one
that freezes UDP where TCP cannot connect, gets no label: the second leaves one freeze, since the flow's ports stay the same.

## Port mapping

`crab_nat` has PCP and NAT-PMP, and `netdev`, which the node already had, finds the gateway. UPnP stays with `igd-next`, so nothing was replaced. `crab_nat`'s own
fallback tries NAT-PMP only if the gateway answers "unsupported version". The node tries it after any failure, which also covers a restart after a crash, when a gateway may refuse
the new nonce until the old lease ends. miniupnpd 2.3.1 accepted it, so that refusal is untested. Storing the nonce would have left an identifier in every router that the node visits.

## Found in review

A link through a proxy on the local network counted as proof that its interface reaches the internet. After a VPN had dropped, an invite would then have had
the public addresses that the VPN hid. Such links are now left out of everything that publishes an address.
