# Three faults of port mapping

## Found

An independent test against a mock router. Requests went to `http_proxy`. With `listen` on a second address, the router forwarded to the
first. A slow router kept the TCP mapping after a stop.

## Cause

The library's blocking client reads the proxy variables. The local address came from the routing table. The removals ran in turn.

## Fix

The library's asynchronous client, which has no proxy, runs on the mapper's thread. `listen` gives the local address, and both removals
are sent at once.

Cost: `futures`, `h2` and `tokio-util` replace `attohttpc` among the dependencies, and a stop waits up to 3 s for the router instead of 1.

## Test

In `tests/nat`: `test_port_mapping_ignores_the_http_proxy`, `test_port_mapping_forwards_to_the_listen_address` and
`test_port_mapping_is_removed_from_a_slow_router`. All three fail on fb2d487.
