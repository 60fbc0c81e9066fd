# A friend was online before its address was stored

## Found

An independent test of backups. An inviter's backup, exported as soon as the link was up, did not connect from another port.

## Cause

The first connection's keys were saved before the link came up, and the friend's address a second later.

## Fix

The address is in the same write as the keys, and later changes are written at once.

Cost: a few more writes while links come up.

## Test

`friendships::inviter_has_stored_the_address_of_a_friend_that_it_reports_online`. On fb2d487, the copy did not connect in 120 s.
