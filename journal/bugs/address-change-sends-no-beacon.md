# A change of address sent no beacon

## Found

An independent test of connections. A friend behind a NAT returned 11 minutes after the node's address had changed.

## Cause

The node saw its new address while the dead link still counted as online. The later loss of that link had the usual delay of 10 minutes.

## Fix

A link that goes silent within 20 s of a new own address gets its beacon at once, subject to the ramp.

Cost: the first observed address after a start counts as new too, so a link that is lost just then gets an early beacon.

## Test

`test_link_that_is_lost_after_an_own_move_gets_a_beacon` in `tests/nat`. On fb2d487, the link was still down after 150 s.
