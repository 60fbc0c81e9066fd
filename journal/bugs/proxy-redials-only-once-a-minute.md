# A proxy dialed only once a minute

## Found

An independent test of connections. A friend that had been down for 1 s was reached after 59 s.

## Cause

One TCP dial covered all addresses, and no other started while the proxy waited on any of them.

## Fix

TCP dials run side by side. Each leaves out the addresses on which another has waited for less than 10 s.

Cost: up to six waiting connections for each silent address, while fewer than 56 are waiting in all.

## Test

`test_proxy_redials_while_another_address_does_not_answer` in `tests/nat`. On fb2d487, seven dials did not arrive in 150 s.
