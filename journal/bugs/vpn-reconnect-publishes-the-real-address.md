# A VPN that reconnected published the real address

## Found

An independent test of connections behind a VPN with a kill switch. After an outage, a friend stored the address of the physical interface.

## Cause

The default route's interface was read during the outage, and sent at the next connection.

## Fix

A friend is told an interface's addresses only if its packets arrive there. A beacon has them only if a link runs there. Once a default
route has been seen, its absence publishes no interface.

Reading the interfaces again before each signal was rejected: in a short outage the signal is queued, and delivered afterwards.

Cost: a friend on TCP learns no private address behind a NAT. [Invites](invite-names-the-address-behind-a-dropped-vpn.md) were fixed later.

## Test

`test_friend_is_not_told_the_interface_that_a_dropped_vpn_uncovers` in `tests/nat`. On fb2d487, the friend stored it.
