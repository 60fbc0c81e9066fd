# IPsec on an IPv6-only line published the real address

## Found

An independent test of the links. It set up the addresses and routes of IPsec, without a daemon, on an interface that had only IPv6. With
100.64.0.2/32, a public /32 or a /128 as the VPN's address, an invite had the interface's public IPv6 address.

## Cause

The default route's source was kept alone only if it was IPv4, and private or beside an IPv4 subnet.

## Fix

Every /32 or /128 source is kept alone, with the exceptions of `bug-private-host-address-hides-public-ipv6.md`.

Cost: without a VPN, an interface with several /32 addresses, or an IPv6-only one whose source is a /128, publishes only the source. With
`listen` on another of its addresses, the node resolves no host names and maps no port.

## Test

`test_vpn_address_on_an_ipv6_only_interface_hides_its_others` in `tests/nat`. Before, the invite had more than the VPN's address.
