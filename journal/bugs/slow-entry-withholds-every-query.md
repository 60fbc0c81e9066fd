# A slow entry withheld every query from its clients

**Found by** an independent test of searches on a mesh with satellite lines.

**How it showed.** With an entry whose round trip was 1.4 s, and whose friends reached each other without it, 40 of 40 searches were complete and empty. 0.3.0 has it too.

**Cause.** An entry releases a query to its clients once another friend has offered it, or has not refused its offer. Offers that arrived while the query was only requested were not counted, and on a
slow link all do. The entry's own offers came over 2 s after its friends had the query, so they refused them.

**Fix.** On a link with a round trip of 0.5 s or more, a relay keeps the IDs of such offers for the link's lifetime, and counts them. Those of the query's sender do not count.

**Rejected.** A longer *recent* at the friends needs two round trips and two holds, which is more than they keep the query.

**Cost.** Up to 4,096 IDs for each slow link. Faster links keep none.

**Test.** `holder_is_found_behind_a_slow_entry_whose_friends_reach_each_other`.
