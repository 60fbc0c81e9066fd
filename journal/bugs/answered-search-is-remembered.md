# A node remembered a search that it answered for hours

**Found by** comparing the protocol with the promise that nothing about a search is kept beyond 60 s.

**How it showed.** A node that held a match kept a keyed fingerprint of the query for 130 to 260 minutes, and ignored a repeat.

**Cause.** It was the fix for a worse bug. Relays forget a query at different times, so a repeat could reach one entry alone, and a hit then
named one of its clients: [82 of 1,024 probes](../repeated-queries.md) succeeded.

**Fix.** A replay now reaches every relay or none, so the fingerprint lasts 51 s. [The decision](../replay-hold.md) has the options, and what a network of both versions does.

**What failed.** An earlier fix at the relays only moved the edge, since it refused a replay until the expiry instead of queueing it.

**Cost.** One proof of work draws hits every 56 s, as it already drew a flood. A replay waits at a relay, with its link, for up to 7 s. The filter is swept every 2 s and not 4.

**Still open.** Behind an entry of 0.3.0, a node keeps the fingerprint for 130 minutes.

**Tests.** `holder_has_forgotten_a_search_after_60_s`, which got no hit for the replay before, and the others of `probes/replays.rs`. `no_node_holds_a_search_for_60_s` now counts the fingerprints too.
