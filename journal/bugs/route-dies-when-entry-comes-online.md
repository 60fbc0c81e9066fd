# Circuits broke when a better entry came online

## Found by

An independent test of routes and transfers.

## Symptom

A source served through a fallback entry, and its added entry came online. No link went down, but the source reported `link_down` and the
downloader `timeout`.

## Cause

An entry that ceased to be usable was treated like a link that is down, of which only this node knew. Removing an entry, and a copied
identity, did the same.

## Fix

Such a link is now retired (`entries/retirement.rs`). It gets no query and no hit. The node's own downloads close in good order and search
again, so a fallback learns nothing new about them. Uploads go on through a fallback for 11 minutes without new tickets, and then close as
`RouteExpired`. Through a removed or distrusted entry they close at once.

Serving open circuits without limit was rejected, because the fallback could keep one open to watch the source's line.

A route through a removed entry that had no circuit yet still timed out, as did one through a fallback after the source's restart. We had thought that an answer would tell the former
entry that the file is still shared. It does not if it is decided before the ticket is read, so such a route now gets `RouteExpired`. Relays of 0.3.0 pass that on as `LinkDown`.

## Cost

For 11 minutes, a fallback can fetch the files whose hits or circuits it has already carried. A removed entry gets one `Close` frame for
each circuit.

## Test

`entry_that_comes_online_breaks_no_circuit_of_either_end` and `entry_that_is_removed_or_distrusted_gets_no_more_data_and_both_ends_agree`,
which got `LinkDown`, and `route_through_a_fallback_works_for_10_minutes_and_then_expires_at_both_ends`. The unused routes are in
`ended_route_is_reported_within_3_s`, and timed out before.
