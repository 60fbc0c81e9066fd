# A port alone dropped the listen address

**Found by** an independent test of the operator's tools.

**Symptom.** `backup import --listen PORT` let a node that was confined to a VPN's address use all addresses. So did `init` with a prepared
`config.toml`.

**Cause.** The argument's parser turned `PORT` into `[::]:PORT`.

**Fix.** It keeps the two apart, and a port alone keeps a specific address.

**Cost.** None.

**Test.** `operator::port_alone_keeps_the_address_to_which_a_node_is_confined`. Before, the address was `[::]`.
