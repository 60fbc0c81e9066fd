# A round trip of 2 s to the entry hid a holder's files

**Found by** an independent test of proxies and slow links.

**Symptom.** The link was online and the entry active, but every search was `complete` and empty. With 1.85 s, all was found.

**Cause.** An entry sends a summary and waits for the request, but dropped each query after a fixed 2 s. A link stays up with a round trip of up to 5 s.

**Fix.** The link layer reports each link's round trip. A query waits for that link's request, and a request for its query, for 2 s plus the round trip beyond 250 ms.
Each link has its own limit, so no friend learns another's round trip from what it may still request. The answer *recent* still ends after 2 s.

**Cost.** A friend that delays its acknowledgments makes a relay keep queries for up to 6.75 s. The queue's size is unchanged, and when it is full, those older than 2 s go first.

**Tests.** `holder_is_found_over_one_link_of_any_round_trip` and `long_round_trip_is_reported`.
