# A node with a proxy was dialed at its advertised address

**Found by** an independent test of links and friends.

**How it showed.** With `advertised_addresses` filled in and a proxy for all friends, a friend that showed `friend_has_proxy` sent 25 packets in 20 s to the real address.

**Cause.** The node's beacons kept the advertised IP addresses, and a friend dials any address of a beacon. Invites had them too, and a dynamic DNS name.

**Fix.** A node with a proxy answers only through an onion service, so it gives out only `.onion` names: in invites, in beacons and over its links.

**Cost.** A port that is forwarded to the node's loopback port by something other than Tor is no longer advertised. A node of 0.3.0 still sends its addresses, and a
friend cannot tell that from the removal of its proxy.

**Tests.** `beacon_of_a_node_with_a_proxy_has_no_advertised_address`, `invite_behind_a_proxy_names_only_onion_services`.
