# Behind a VPN, every network with one subnet was the same

**Found by** an independent test of the node's use of the system, as two bugs.

**How it showed.** Discovery that was turned on behind a VPN broadcast on any network with the same subnet. Device access closed at home when a VPN connected.

**Cause.** `netdev` reports a gateway only for a default route. Once a VPN had replaced that, the network counted as one without a router, which is known by its interface's name.

**Fix.** Such a VPN keeps a route to its server through the router. On Linux, an interface without a default gateway now has that of its most specific route, with the
hardware address from the ARP cache. Both features share that one function.

**Rejected.** Refusing both features behind a VPN: the users who most need one would lose them.

**Cost.** A network that 0.3.0 stored behind such a VPN has no router, and matches none that has one: the feature has to be turned on again. An interface with no route through
any gateway is still known by its name and subnet. Windows and macOS are unchanged and untested.

**Tests.** `test_discovery_behind_a_vpn_is_silent_on_another_network` and `test_device_access_follows_the_router_and_not_the_vpn` in `tests/nat`.
