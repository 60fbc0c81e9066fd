# An invite named the address behind a dropped VPN (a limit of the design)

**Found by** an independent test of connections behind a VPN with a kill switch.

**Symptom.** An invite that was made during an outage of the VPN had the public address of the physical interface.

**Cause.** An invite had the addresses of whichever interface had the default route.

**Fix.** The node keeps in memory which interface last carried a link to the internet. Of any other, an invite has only private addresses,
and no port mapping. Until the first link, every interface with the default route counts.

**Cost.** After a move to another interface, an invite lacks its public addresses until a friend connects there or the node restarts.
Without a private address either, it is refused with `no_own_address`.

**What stays open.** Before a link has used the VPN, the node sees exactly what a server sees whose friends are offline, and that server's
invite needs the address. Without a kill switch the links move to the physical interface, as if the VPN had been turned off on purpose. IPsec
has no interface of its own to tell apart.

**Tests.** `test_invite_has_a_new_interface_only_once_it_carries_a_link` in `tests/nat`,
`invite_made_while_a_vpn_is_down_omits_the_hidden_interface`, and `known_issue_invite_made_before_a_vpn_is_first_up_has_the_hidden_interface`.
