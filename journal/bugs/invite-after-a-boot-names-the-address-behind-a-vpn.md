# An invite after a boot named the address behind a VPN

**Found by** a review of what [an earlier fix](invite-names-the-address-behind-a-dropped-vpn.md) had left open.

**How it showed.** A node that started before its VPN put the public address of the physical interface into an invite, although all of its earlier links had used the VPN.

**Cause.** The interfaces that last carried a link were kept only in memory, and until the first link every interface counted.

**Fix.** Their names are stored with the friends. Only a node that has never had a link to the internet, or was just restored without a readable state, trusts every interface.

**Cost.** A restart no longer returns the public addresses of a new interface to invites. One link there does, and so does `advertised_addresses`. A disk without a passphrase shows the interface's name.

**What no fix can remove.** A VPN that has never carried a link, one without a kill switch whose links have moved to the physical interface, and IPsec, which has no interface.
In each case the node sees the same routes and links as on a machine without a VPN, whose invite needs the address. An IP address in `listen` states the user's intent, and covers all three.

**Test.** `test_invite_after_a_start_without_the_vpn_omits_the_hidden_interface` in `tests/nat`.
