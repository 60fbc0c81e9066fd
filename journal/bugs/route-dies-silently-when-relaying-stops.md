# A node that stopped relaying dropped cells without an error

## Found by

An independent test of routes and transfers.

## Symptom

A relay reached half of its monthly quota during a download. All links stayed up, and both ends reported `timeout`.

## Cause

With relaying off, by the quota or by `relay = false`, cells were discarded before their route was opened.

## Fix

A cell whose route opens is returned as `LinkDown`, through the usual virtual hops. A route that does not open gets nothing.

Forwarding on the issued routes for 10 more minutes was rejected: at 100 Mbit/s that is 7 GB on a metered line, against the user's setting.

## Cost

A metered node sends 180 bytes for each retry of an old route, until those expire.

## Test

`relay_that_stops_relaying_is_reported_at_both_ends`, in which 13 of 16 seeds had `Timeout` at one end.
