# Invites missed the interface of a short or early link

**Found by** an independent test of the [fix for invites behind a VPN](invite-names-the-address-behind-a-dropped-vpn.md).

**Symptom.** After a link of 3 s through a VPN, an invite that was made during the VPN's outage had the real address. And a node that started
before its network, and first connected to a friend on its own subnet, refused invites or left its public address out. After such a start,
UPnP also took 5 minutes.

**Cause.** Links were matched with interfaces only every 10 s. A failed port mapping always waited for the period of renewals.

**Fix.** The interfaces are read whenever a link comes up, and matched at each change of the links. Those that are read for the first link
count as the initial ones. A mapping that fails without an IPv4 default route is retried after 10 s. An independent test showed that
an IPv6 route, which can come first, must not count.

**Cost.** A few system calls for each new link.

**Tests.** In `tests/nat`: `test_short_link_through_a_vpn_keeps_the_hidden_interface_out`,
`test_start_before_the_network_keeps_the_public_address_in_invites` and `test_start_before_the_network_maps_the_port_soon`, with
`test_start_with_only_ipv6_maps_the_port_soon`.
