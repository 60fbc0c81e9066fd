# Connecting from behind NATs, with no third party

## Problem

Most volunteers are behind a home router, and their addresses change. The usual tools (STUN, a rendezvous server, a relay) are
addresses that a censor can block and watch. Asking a common friend to introduce two nodes would tell it that they are friends.

## Options

| Option | Verdict |
| --- | --- |
| STUN and a rendezvous server | A third party. Friends already see our public address, so they report it. |
| An introduction by a common friend | Reveals a friendship, and fails when there is no common friend. |
| A sealed beacon through the flood | Chosen. It reveals nothing, and costs one flood: see `beacon-schedule.md`. |
| Timed, simultaneous punching | Not needed. Both ends redial at least every 20 s and NATs keep a mapping for 30 s or more, so the dials overlap by themselves. |
| Guessing a symmetric NAT's port with hundreds of probes | Not built. It looks like a port scan, and needs many sockets. |
| UPnP by default | No: it announces the node to the local network and leaves an entry in the router. It is a setting. |

For UPnP, `igd-next` has a blocking API that fits one sleeping thread. `portmapper` would add NAT-PMP and PCP, and also an async
runtime and a network monitor, to a feature that is off by default. Lack of NAT-PMP is a known gap.

## The first friend

A newcomer has no mesh to carry a beacon, and does not know its public address. If the inviter is behind a NAT too, only the
acceptor dials, and the inviter's NAT drops that. The natural thing for two people to try is to invite each other, so that works:
a name may hold an invite and an accepted code at once, and both ends dial.

The obvious rule, that accepting a code replaces our own open invite, is exactly wrong: both would revoke the invite that the other
is dialing. Removing the spare as soon as one link is up is wrong too, because each end may see a different link come up first.
So the spare is removed only when both links have connected, by a rule that both ends evaluate alike (keep the invite of the lower
fingerprint), and otherwise it expires.

## Measured

`tests/nat/run`, two runs, whole case including set-up, on a loaded machine:

| Case | Seconds |
| --- | --- |
| Symmetric NAT to a public host, with a fetch | 8, 5 |
| Two NATs through a beacon, a fetch, and a restart with no mesh | 13, 11 |
| The same with two IPv6 firewalls | 14, 10 |
| Two NATs by mutual invites (12 s of it is `accept` waiting for the other side) | 27, 25 |
| A host name that moves | 13, 13 |
| Symmetric NAT and another NAT: no link after both beacons, then UPnP | 26, 26 |
| One address changes under a running node | 53, 66 |
| Both addresses change while the nodes are off | 42, 46 |

The last two are mostly the beacon's ramp.

The test routers drop unsolicited UDP in their input chain, as home routers do. A Linux NAT that accepted it would track the early
packet of a punch as a flow of its own, and then give the inside host another port. Such routers exist and are not tested.
