# A stable link's lookup ended before its second query was answered

**Found by** an independent test of [the confirmation of searches](../confirming-a-search.md), which had caused half of it.

**Symptom.** The publisher's active entry was killed as 16 links were opened, over a route on which a hit takes 2 s. One to five lookups found the edition, against 13 to 16 before.
Where another node offered an older edition, all 16 opened that one, also in earlier releases.

**Cause.** A lookup ended after 8 s. The second query had moved from 5.5 s to 6.3 s, and a check's hits are spread over 2 more seconds.

**Fix.** A round of a lookup lasts for `CONFIRMATION_TIMEOUT`, which the protocol derives from those two times. It stays fixed, so that no hit decides when a download starts.

**Cost.** Opening a stable link takes 11 s instead of 8. A busy network sends no second query, so one lost hit can still hide the newest edition there until the next lookup.

**Test.** `slow_holder_whose_entry_is_killed_answers_within_the_round_of_a_lookup`, which fails with 8 s.
