# Budgets omitted matches from complete lists

**Found by** an independent test of the core, which showed the first two rows, and by a review of every limit on hits. Without any fault,
lists were `complete` and short, or empty.

| Cause | Wrong lists in the simulator | Fix |
| --- | --- | --- |
| A holder of many matches answered 30 samples a second on any line. | 327 of 1,000 | It answers up to 400, within 8% of its uplink. Those beyond 30 are background hits, so they displace no page. |
| The few matches of a common word are redundant hits, and many expire. | 62 to 71 of 100 | Such a sample is `incomplete`, and its files are probes if the user continues. |
| A holder without budget for all of its few matches sent none. | 156 of 600 | It sends one, marked *throttled*. The searcher checks with pages, or in a busy network says `incomplete`. A few lists still lack one file: see below. |
| A relay makes a query's hits redundant from the 13th file, but only samples of 24 were checked. | 11 to 18 of 20 | Samples of 12 are checked, unless the network is busy. |

A holder of few matches sends no end, so its silence counted as the first confirmation. Both rounds now have probes then, and it sends
a page in random order.

**Tried.** Throttling also while the holder's own queue has a backlog did not change the lists that still lack one file.

**Limits that already gave a sign.** A sample beyond 8 matches, a page beyond 600 and a spent budget for listing set *more*. A page that is
refused, displaced or expired has no end hit. Own files and results beyond their limits make a list `incomplete`.

**What stays open.** A sign is itself a hit, and a relay cannot seal one.

- A holder without budget for one hit is silent. For common words that is at 30 a second: every holder matches them, so more would
  multiply the network's hits.
- Above 200 queries a second, a sample of fewer than 24 files is neither checked nor repeated, since the checks would overload the flood.
- Behind a saturated holder, a few lists in 600 lack one of 8 files. That is about the rate at which two 12-bit file tags collide, which
  makes the second hit redundant. A holder must not report a collision: a searcher could choose a key that makes two files collide, and
  so link them.
- A relay whose queue is full drops a query or a narrow hit. A holder all of whose hits are dropped stays unknown.

**Cost.** Bit 5 of a hit's flags. Older searchers ignored it and called one file a complete list, as an independent test showed, so it
now comes with *more*. With holders of 256 kbit/s, `get --search` of a common word can fetch every file and still exit with 1. A list of 12 to 23
files is complete one round later, at least 5.5 s. A throttled hit usually shows that its holder has a second match, to a member who
can [learn that already](stranger-links-files.md) by using up the same budget.

**Test.** `omissions.rs` in the simulator's promises. Its `known_issue_` tests show what stays open.

## The later fix

[A second query confirms every list](../confirming-a-search.md). It has a new key, and so other tags, and a holder keeps a budget for it. Of 200 real searches for a common word on
256 kbit/s, 5 were whole and 195 `incomplete`; their hits would need twice that line. The tests are `holder_of_many_matches_answers_every_search_for_a_common_word` and
`saturated_holder_answers_the_confirmation_that_a_user_asks_for`.
