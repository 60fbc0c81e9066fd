# What a search may claim

## Problem

Twelve tests that were expected to fail showed a list that was *complete* and lacked a file, and one a revoked edition that was *verified*. Independent
drivers saw the first in 7 of about 1,400, 4 of 1,836 and 1 of 1,231 lists, always near a fault. The page also explained every other ending with
"too many recordings match", even for an empty list.

## Options

| Option | Result |
| --- | --- |
| Detect every loss | [Impossible](bugs/search-lost-at-entry-restart.md): if all of a holder's hits are lost, nothing differs from a network without it. |
| Look up the revocation of each signed result | Not built. It costs a flood for each key, and would tell the network which publishers a user knows. |
| Rename the JSON values | Not done. `complete` was documented as "no holder that answered has more", which is true, and scripts test `is_complete`. |
| **Change what people read** | A list has *finished*, or *more may be available*. A gap *was not found*. A result is *signed by NAME*, without the filled mark of a verified edition. |

The missed hits are limits in `docs/internals/search.md`. Their tests were deleted rather than inverted: a test that a hit is lost guards nothing.

## The time of a search

Three reports had one cause: the timeout and the pages ran without regard to whether anybody could ask or was reading.

| Report | Rule |
| --- | --- |
| Entries that returned just before the timeout gave an empty list | The timeout starts again when an entry comes online. |
| A search with a timeout of 6 s flooded five more pages | A search whose stream has ended is paused until it is continued. |
| The entry returned 12 s before its friends, and nothing was found | A search that waited for an entry asks again after 20 to 30 s, and an empty one does not finish before that. |

For the last, asking again when the entry announces that it has gained a friend would be quicker. It was not built: that friend could then
make a client flood at will, and so learn that the searcher is the entry's client. A fixed delay would show the same to a friend that sees the
entry return, hence the random one. The cost is one flood for each search that has waited. A search that starts just after the entry's return gets no retry:
that would double the floods of every node's first searches. `anonymity --nodes 600 --experiment searches` gives the same table before and after, but none
of its searches waits for an entry.
