# An invite had no address once the default route was gone

## Found

An independent test of the links. A node that had lost its default route made a code without an address, which a friend on the same
local network could not use.

## Cause

A regression of `bug-vpn-reconnect-publishes-the-real-address.md`: a lost route may be a VPN's, so no interface was published.

## Fix

Private IPv4 addresses stay published, since they locate nobody. If there is none, the invite is refused with `no_own_address`.

## Test

`test_invite_after_the_loss_of_the_default_route_is_private_or_refused` in `tests/nat`. On 8441465, the invite lacked the private address.
