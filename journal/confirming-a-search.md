# Confirming a search

## Problem

A search was `complete` after one query, unless it saw one of six signs of loss. Each bug had added a sign, and the commonest losses have none: a query or
a hit that dies with a relay, a holder that changes its entry, a holder without budget for one hit. `get --search` then succeeded with part of a series.
Eleven tests of this had been deleted.

## Decision

`complete` needs two queries, of which the second brings nothing new and returns its probes. A sample in which no holder has more counts as the first.

| Choice | Reason |
| --- | --- |
| The second query is a check, whose filter excludes the known files but up to 8 probes. | A second sample would double the hits of popular files. Files with over four holders are no probes for the same reason. |
| It follows after 6.3 s. | A dead friend is replaced after 5 s, and a hit takes up to a second to leave its holder. An empty search must still end within 10 s. The test kills the holder's entry at 53 times from 6 s before the search to 7 s after. |
| A busy network sends it only on request, and says `incomplete` until then. | See the table below. `get --search` always asks. |
| A holder keeps a budget for saying *more* to a second query, and a saturated one takes a check for a retry. | Otherwise both queries met the same silence: 244 of 1,000 lists were wrong at 50 searches a second for one word. Now none is, also at 20 a second on 256 kbit/s. |
| The wait has a state of its own, `confirming`. | A terminal prints its list then, after 3.5 s as before. |

Three signs of loss were deleted: a silence of 4 s, a congested mark and a late timer.

## A second query at the peak

This was also an attempt at the recall of a [weak holder](search-capacity.md#the-weak-holder). That holder cannot tell which of its files others have too, but a searcher can:
it asks again only for what it lacks. If the holder answered second queries first, it would need 307 hits a second instead of 452.

| `peak`, 200 nodes, seed 1, 60 s, simulated once | Recall, % | Offers a second of a mean ADSL node |
| --- | --- | --- |
| **No second query at the peak** | 79.1 | 26 |
| Every empty search is repeated, and retries may take all of a holder's hits | 78.8 | 39 |
| That, and every other search is checked, without probes | 69.2 | 75 |

Neither gains, and both would let one member displace every first query by claiming retries. Beside its uploads, the holder's line carries fewer than 307 hits a second, whichever
it chooses. The third row's loss was not traced.

## What went wrong on the way

- A holder with one directory in two places answers with either list, so the probe for the first did not return: 5 of 10 real searches ended `incomplete` after 53 s. Any
  file of a list now returns its probe.
- A check's hits have the class of pages, of which a saturated holder sends none. The confirmation that a user had asked for came back `complete` and empty.
- [Lookups of stable links](bugs/lookup-ends-before-its-second-query-is-answered.md) ended before the later second query was answered.

## Cost

- Below 200 queries a second, every search floods twice. With the repeats, the rate swings up to twice that before they stop.
- A list is complete after 12 s instead of 3.5, and `search` ends 2 s later. `search --json` prints then. A timeout below 12 s gives `incomplete`.
- At the peak, most searches end `incomplete`, and so are kept in memory for `--more`.
- A list whose holder leaves before the check is `incomplete` after about 40 s.
- A relay sees two floods of a search, and the second's filter. A forged hit could always cause that.
