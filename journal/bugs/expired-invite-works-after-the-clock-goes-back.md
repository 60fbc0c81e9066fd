# An expired invite worked again after the clock went back

## Found

An independent test of connections. After one start with a reset clock, the holder of a 30-day-old code became a friend and the active entry.

## Cause

The record kept its keys, and expiry was computed from the wall clock each time.

## Fix

Expiry erases the keys, and is saved at once. An open invite also stores the latest clock that it has seen, and expires if the clock is
more than 10 minutes behind that. This covers an invite made under a fast clock, and one that expired while the node was off.

Cost: correcting a clock backward voids the open invites, and so does one start with a clock a day ahead. The record has a new optional
field, `invite_checked_at_unix_s`.

## Test

`test_expired_invite_stays_void_whatever_the_clock_says` in `tests/nat`. On fb2d487, the invite was open again.
