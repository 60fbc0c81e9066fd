# A standby entry could list its client's library

**Found by** a study of the broken promises, by reading the endpoint.

**How it showed.** An entry that was online but not active sent a query on the client link, and got the hit, although it had sent no summary.

**Cause.** The endpoint took a query from any usable entry, so that a request survives a change of the active one.

**Fix.** It takes one from the active entry, and from another only for 15 s after its last request there.

**What failed.** The first version allowed the previous entry for 2 s. On a slow link a requested query takes up to 12 s, and two quick changes forgot the first entry.

**Cost.** None was measured. A standby can still become active by claiming more queries in a quiet network, which the status shows.

**Tests.** `only_the_active_entry_can_query_the_library`, and `holder_that_changes_its_entry_answers_each_query_that_it_has_requested`, with round trips of up to 2.4 s.
