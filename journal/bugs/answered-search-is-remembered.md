# A node remembers a search that it answered for hours (a limit of the design)

**Found by** comparing the protocol with the promise that nothing about a search is kept beyond 60 s.

**How it shows.** A node that holds a match keeps a keyed fingerprint of the query for 130 to 260 minutes, and ignores a repeat. It is in
memory only, and has no words, route or link. The same node usually relays too. Relays also have a second filter, of hits, for 4 s.

**Cause.** It is the fix for a worse bug. Relays forget a query at different times, so a repeat could reach one entry alone, and a hit then
named one of its clients: [82 of 1,024 probes](../repeated-queries.md) succeeded.

**Tried.** A fix at the relays alone only moved the edge: 64 of 1,024 probes still succeeded by a missing hit.

**Why it stays open.** The fingerprint must outlive the query's proof of work, which is valid for about an hour because clocks differ.
Removing it would trade a fingerprint in memory for the identity of holders.

**Test.** `known_issue_holder_remembers_a_search_after_60_s`, expected to fail. The relays flood the repeat at 120 s, and no holder answers.
