# The memory of searches and their hits

## Problem

At the [full peak](full-peak.md), ten of 40,000 nodes broke the bound on memory. The 25 largest had all run a broad search, whose first round
brings up to 8,192 hits within 5 s. These are the nodes that sent over 600 MB:

| Results of the node's searches | Nodes | Median, MB | Largest, MB |
| --- | --- | --- | --- |
| Under 30 | 3,805 | 38.2 | 48.1 |
| 1,000 to 2,000 | 7 | 40.4 | 44.9 |
| 2,000 to 3,000 | 5 | 43.7 | 49.7 |
| 3,000 to 5,000 | 42 | 46.7 | 54.0 |
| 5,000 or more | 4 | 53.5 | 56.0 |

By the sizes of the types, a hit took about 850 bytes in the hit cache, and a result 550 in the node. The cache was limited only by a count, so 8,192
descriptions of 15,000 bytes fitted. An incomplete search keeps its results for 9 minutes, and eight may be kept. A fetched description of one file
stayed in a vector with room for four.

## Decision

- **One budget for the results of all searches,** checked where a hit is opened. A refused hit is treated as a lost one: its file is not excluded
  from later pages, so the existing rules make the list incomplete, and let a continuation find it.
- **A search gets as much as remains free,** and at least 400 results. So a broad search takes 1,500, and no search is ended for another.
- **A continued search has a larger budget.** The user has asked for those results, and [six lists of 2,600](bugs/common-limit-truncates-searches.md)
  must stay whole. They alone exceed what a busy relay has left.
- **The hit cache has 3.5 MB.** The files of a list share their route, and the holders of a file its description. With four holders, it keeps
  4,000 files instead of 2,048. Of files with a route each, it keeps 4,000 instead of 8,192, and the download of any other floods a locator.

A forger now fills a search's first round with 400 to 1,500 distinct hits instead of 8,192. The list then says that it is incomplete.

## Result

Six holders behind one relay have 2,500 files each, in no directory, so that each result has its own hit and route. The searcher runs one search for each at once,
for 45 s. Debug builds on a loaded machine, one run each. The figure is the growth of the searcher's anonymous memory.

| | Before | After |
| --- | --- | --- |
| Without an order, as in the test network | 11.6 MB for 7,216 results | 5.5 MB for 2,595 |
| Ordered, as for the page | 18.1 MB for 7,181 | 7.9 MB for 2,681 |

The gain comes from taking fewer results: each costs as much as before. Calculated from those rates, one broad search takes 3.2 MB, or 4.4 with an order, and
a second half as much. A relay with 38 to 42 MB then has 41 to 45 with one search, and 43 to 47 with two. **The run with 40,000 nodes was not repeated,** and the largest relay without a
broad search, at 48.1 MB, would almost reach the bound with one.

## What failed

| Attempt | Result |
| --- | --- |
| Reproducing the first round with one holder that seals 8,000 hits | At most 666 arrived, since a relay passes few hits of one query from one friend. |
| A budget of 4 MB | 6.4 and 9.0 MB above, for 3,450 results |
| Also a cache of 2.5 MB | 5.7 and 8.7 MB, but 4,000 downloads no longer started without a locator, which a test requires. |
| Dropping suspended searches for a new one (not built) | That is the earlier bug: a search fails right after `can_continue`. |
| Charging a list when its hit names it (not built) | A few forged hits for long lists would spend the budget. So lists are charged when they arrive, and can exceed it by their allowance. |

In [the second run of 40,000 nodes](relay-outage.md#result), with this fix, the largest node used 49.1 MB.
