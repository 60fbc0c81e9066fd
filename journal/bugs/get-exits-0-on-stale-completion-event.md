# `get` took another request's completion for its own

**Found by** an independent test of downloads. `get STABLE_LINK --only 02.mp3` exited with status 0 without that file, if an earlier
`get` of the link ended during its lookup.

**Cause.** `get` subscribed to events before it sent its request, which takes 8 s for a stable link. Events from that time then replaced
the newer state in the response. Stale `paused` and `not_found` states took the same path.

**Fix.** It subscribes after the response, and then reads the list once, so no event is older than its request and none is missed.

**Test.** `get_waits_for_its_own_file_when_another_get_ends_during_its_lookup`. Before, it ended with "02.mp3 is not complete".
