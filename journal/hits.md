# Complete searches: pages, and the order of hits

## Problem

A search listed 49 of 300 episodes on one holder and 9 of 300 on nine, and said nothing. A holder of many matches sent one hit, and
the searcher asked for 48 more only if at most six holders had done so. Separately, hits were what overloaded relays: every holder
of a popular file sent one, and a relay passed at most 4 Mbit/s of them.

## Pages

A relay may keep nothing, and a hit may not list several files, since that links them. So the searcher carries the state: each
further query has a Bloom filter of what it has found, 12 bits a file, keyed by the query so that a false positive lasts one round.

| Option | Result |
| --- | --- |
| Ranges of the hash space, without a filter | 50 holders of 300 files send 15,000 hits, or with thinning lose the episodes that only one has. Not built. |
| A filter, and a quota for each holder | Complete in every layout. But a quota of one returns one hit for two files with one holder, and two otherwise: a test for linking files, right on 4 of 4 seeds. And 20 such queries a second emptied a holder's budget, leaving 4 to 11 of 30 episodes. |
| **A filter, and a probability for each match** | No file's hit depends on another's. The searcher aims at 600 hits, and raises the probability by how much they repeat. |

A token bucket with a reserve for fresh queries did not stop the denial, because one fresh query can take the whole reserve. Pages
now take turns on the holder's line, at most three for one set of matches. The first version of that still lost all 30 episodes on
one seed: the attacker's pages outranked the series' *sample* in the entry's queue. They now have the same rank.

On 1,000 real processes at peak, 19 searches for series on 1, 9 and 50 holders each listed all 300 episodes within 30 s.

## The queue

A hit's rank counts what is queued of its query, of its file (by an 8-bit tag that differs for each query) and from its friend.

Recall behind one 20 Mbit/s relay, in the simulator, with 200 to 500 nodes and 3.5 expected files for each matching query:

| Step | Recall, % | What was wrong |
| --- | --- | --- |
| Rank by the hits of the query, no fixed cap of 4 Mbit/s | 43 | A query's second file lost to another query's repeated file. |
| A repeated file ranks below every first one | 34 | The relay's flood was starved too ([holds](holds.md)), and lost samples started pages. |
| The flood fixed; the only hit of a file may exceed the budget after 0.7 s | 63 | Fresh hits of low rank kept the head of the queue young, so the excess was rarely used. |
| The excess follows the backlog; hits for common words get what is left | 83 | |

What remains is arithmetic. That workload needs about 1,270 distinct hits a second, which is 10.4 Mbit/s, and the queue lets half
as many repeats through because it forgets a file as soon as its hit has left. Remembering sent hits would be state about a
search. The next step is a shorter hit: 480 of its 1,019 bytes are room for text, and Cyrillic takes two bytes a letter.

## Broad queries

We first took a query to be broad at a holder that has more than eight matches. With 30% broad queries, narrow recall on 400 nodes
was then 98.7%, and 75% at four times the peak. Two things were wrong. Thinning and drops hid most holders, so the searcher took a
common word for a series and paged through it eight times. And in a small library a common word has few matches, which travelled as
narrow hits. Holders now mark a target that they have seen six times in 2 s as *common*. Its hits get only unused capacity, and
the searcher pages at most twice. That alone raised the 75% to 94.6%.

## Weak holders

In a small network a popular holder on ADSL cannot send all its hits. Three changes help.

- Its entry adds the padding, so a typical hit takes about 650 bytes of the weak line instead of 1,019.
- When the line is full, a file that was asked for in the last 2 s is skipped first, since such a file usually has other holders.
- The only hit of a file may take 35% of the line beyond the budget. This gives up the rule that searches take at most half of
  any uplink, on the lines where keeping it would lose results.

We did not measure these three apart. With the changes to the flood, recall on 1,000 real slow nodes is 99.92%, against 99.67%.

## Stopping

In a rolling restart of 1,000 real nodes, 5.7% of the reachable results were lost with relays that stopped between a query and its
hit (7.5% in version 1). Repeating queries while links are failing would double the flood just then, and let a friend of the entry
trigger repeats. Instead a stopping node drains for 2.5 s. The loss fell to 0.34%.
