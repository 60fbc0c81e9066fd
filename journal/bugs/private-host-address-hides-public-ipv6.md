# A server's private /32 hid its public IPv6 address (partly fixed)

## Found

An independent test of the links. The invite of a server without a VPN had only its private IPv4 address, and the friend could not connect.

## Cause

The fix of `bug-vpn-address-on-the-same-interface-publishes-the-real-one.md` took every private /32 for IPsec. The addresses alone do not
distinguish this server from IPsec on an IPv6-only line.

## Fix

A /32 hides nothing if it is the interface's only IPv4 address and the main routing table has a default IPv4 gateway there. An IPv6-only line
has no such gateway. An address in 192.0.0.0/29, which 464XLAT assigns, needs none.

Open: the table is read only on Linux. On Windows and macOS any other /32, now a public one too, hides the IPv6 address, since a wrong guess
would leak it. Their routing interfaces were not tried.

## Test

`test_private_host_address_without_a_vpn_keeps_public_ipv6` in `tests/nat`. Before, the invite had one address.
`known_issue_host_address_hides_public_ipv6_without_a_route_table` shows the open part.

An independent test of this fix showed that on Linux, a /32 whose default route has no gateway, as with PPPoE, then hid the IPv6 address
too. A point-to-point interface now needs no gateway: `test_point_to_point_host_address_keeps_public_ipv6`.

That alone published the IPv6 address if IPsec had put its route into the main table of such a line, as another test found. The interface
must therefore also have a route to its peer.

A tunnel's host route passed for that peer, in a third test. The table cannot tell them apart, so a private address on such an interface
hides IPv6 again: `host_route_makes_no_private_address_native`.
