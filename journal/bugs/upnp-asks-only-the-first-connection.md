# UPnP asked only the first connection of a router

**Found by** an independent test of connections between friends.

**Symptom.** A DSL router that lists an unused connection before its own mapped no port.

**Cause.** The library returns the first connection of the description.

**Fix.** If that has no external address, the node reads the description itself, and takes the first of up to eight that has one.

**Cost.** Two more direct dependencies of `vesna-node`, which the program already had.

**Test.** `test_port_mapping_skips_the_unused_connections_of_a_router` in `tests/nat`.
