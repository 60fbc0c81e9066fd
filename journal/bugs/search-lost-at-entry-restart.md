# A search whose query was lost was complete and empty

**Found by** an independent check of clients' histories. A search that waited for its entry's restart was `complete` with no result in
21 of 40 runs. A saturated relay that dropped the query gave the same answer.

**Cause.** The query left on the entry's first status, before the entry's other friends had reconnected. A first round without a holder
of many matches was always the last.

**Fix.** A first round is checked when there is a sign of loss. Without a hit for 4.5 s, its query is sent once more. After a wait for
an entry, or a hit that crossed a congested line, a page asks for whatever is missing. The repetition and the congestion check are made
only below 200 queries a second, so they add nothing to a network at its peak.

**Cost.** In a quiet network, a search without a match floods two queries, and still ends after 10 s. A checked list is complete 5.5 s
later. Where one hop is saturated, the repetitions compete with first queries: on 12 seeds of the simulated `slow-hop`, a mean of 398
of 2,000 fetches find nothing, against 368 without them. Single seeds range from 290 to 437. [Retry counts](slow-lines-lose-results.md)
have since lowered that to 57.

**Anonymity.** A relay can tell from the repetition that the first query had no hit, and times two floods instead of one. Anyone could
already cause further floods with a forged hit. The benchmark's `searches` uses only a search's first flood, so for this measurement
its guessers were given the mean of both. The figures are sums over five seeds of 500 nodes, for "Searcher: all".

| Floods | Searchers named by a friend, of 4,563 | Entries guessed rightly and wrongly, of 3,936 |
| --- | --- | --- |
| One | 2 | 1,057 and 593 |
| Two | 2 | 769 and 263 |

**What stays open.** One lost hit of a holder with at most 8 matches, on a path that is not congested; a query that is lost twice;
and a single loss at more than 200 queries a second.

- No exact test is possible. If a searcher could tell from the hit for one file that another was lost, that hit would differ from the
  hit of a holder with only the one file, and so link the two. If all hits are lost, nothing differs from a network without the holder.
- A second round for every search would only make the loss rarer. It doubles the flood, for which weak lines have no capacity at the peak.

**Tests.** In the simulator's `completeness.rs`: `search_that_waits_for_its_entry_finds_holders_that_reconnect_later`,
`search_that_loses_its_only_hit_is_repeated` and `sample_through_a_congested_relay_is_checked`. Each was `Complete` with too few files
before. `known_issue_lost_hit_of_a_holder_with_few_matches_is_not_noticed` and `known_issue_killed_relay_loses_hits` show the rest.

## The later fix

[A second query confirms every list](../confirming-a-search.md). It ends the single losses above. The tests are `list_is_whole_whichever_single_hit_is_lost`,
`hits_that_a_killed_relay_has_lost_are_sent_again` and `busy_network_confirms_a_list_only_on_request`.
