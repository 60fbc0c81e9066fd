# A VPN without an interface of its own hid no address

## Found

An independent test of the links. It set up the addresses and routes of policy-based IPsec, without a daemon. An invite and a friend got
the physical interface's public address.

## Cause

All addresses of the default route's interface were published, and IPsec adds its address to the physical one.

## Fix

If the default route's source is a /32 that is private, or is beside an IPv4 subnet, only that address counts, also for a port mapping
and for `listen`.

Cost: a tunnel or a cloud server with a private /32 publishes its IPv6 address only through `advertised_addresses`.
`bug-ipsec-on-an-ipv6-line-publishes-the-real-address.md` and `bug-private-host-address-hides-public-ipv6.md` have since changed the rule.

## Test

`test_vpn_address_on_the_physical_interface_hides_its_others` in `tests/nat`. Before, the invite had more than the VPN's address.
