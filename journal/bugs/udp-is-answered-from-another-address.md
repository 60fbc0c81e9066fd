# UDP was answered from another address

## Found

An independent test of connections. A node that was dialed at its second address answered from its first, which a stateful filter dropped.

## Cause

The system chose the source address of a socket that listens on all addresses.

## Fix

A session that a friend has dialed leaves from the dialed address, until a send fails or the address is no longer published.

That holds only for the default route's interface and loopback. Answering from any address would let a friend draw a link out of a VPN.

## Test

`test_dial_to_a_second_address_is_answered_from_that_address` in `tests/nat`. On fb2d487, the two did not connect.
