# One friend could suppress the errors of all circuits at a relay

## Found by

A review of the protocol's code.

## Symptom

While one friend caused errors as fast as it could, another friend's cells brought none, so its circuits would report `timeout`.

## Cause

All friends shared the 4,096 errors that wait for their virtual hops. They also shared the budget of `InvalidRoute` and each link's queue of
forwarded errors, and the first link with errors was always served first.

## Fix

A link with less than an equal share may always add a delayed error. Each link has its own budget of `InvalidRoute`. The queues serve links,
and within one the links that the errors came from, in turn, and drop from the longest. None of this names a circuit, and it is erased when
idle.

## Cost

More than 4,096 errors may wait for a moment, at most 4,096 divided by its rank for each further friend.

## Test

The three tests in `relay/route_tests.rs`. Each got 0 of 20 errors before.
