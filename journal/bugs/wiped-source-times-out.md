# A source that has lost its keys was reported as a timeout

## Found by

An independent check of fault histories.

## Symptom

After a wiped source had returned, its downloader reported `timeout`, and not `invalid_route`. The download then went on over a new route.

## Cause

An endpoint discards a cell whose route it cannot open.

## Fix

The first block of an endpoint's outermost layer is encrypted under a key from the node's identity, which survives the loss. It has a marker and a tag of the route key. An intact marker
with an unknown tag gets `InvalidRoute`. Any alteration destroys the marker or keeps the tag, and gets nothing. Only the entry sees that block, so the long-lived key reveals no recorded route.

The obvious fix had failed: like a relay, the endpoint returned `InvalidRoute` in the 12 minutes after its start. The reason was then
right. But a friend that is no entry changed one bit in the route of a hit, sent a cell through the user's entry, and got the error in 4 of
4 seeds. A friend sees when the user's node starts, so that confirms the holder. Without its old keys, the source cannot tell an old route
from an altered one. Limiting the error to a start with new keys would expose every new or restored node in the same way.

## Cost

After about one loss in 1,000, a new key has the old tag, and the route still times out. So does a route that 0.3.0 issued. An error has other virtual hops than a circuit, so it gives
whoever has the route a second sample of its length.

## Test

`route_to_a_source_that_has_lost_its_keys_is_reported_as_invalid` and `ended_route_is_reported_within_3_s`.
`source_that_has_just_started_does_not_answer_an_altered_route` fails with the rejected fix.
