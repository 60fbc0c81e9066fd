# A search never continued after a pause of its node

**Found by** an independent test of searches and transfers.

**Symptom.** A node was paused for 70 s while a search was paging. Every `search --more` then waited 60 s, and sent no query.

**Cause.** A search expired 55 s after its last query, also in the middle of a round, and without an event. The node went on waiting
for its pages.

**Fix.** A search does not expire in a round. The round ends at the latest after its query has expired, since no later hit is opened. A
sample that ends so late is checked with a page.

**Cost.** None.

**Test.** In the simulator's `series.rs`: `search_goes_on_after_its_node_was_paused_for_longer_than_a_query_lasts`, which stayed `Paging`.
