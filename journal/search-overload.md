# Searches under a flooder and broad queries

## Problem

One node that floods must leave the others 95% recall. After the first hop its queries arrive on
every link, so fairness by link cannot isolate it. The first design admitted the lowest query IDs
once more than 1,200 queries arrived per second, and an honest searcher tried 1,024 nonces.

With one of 60 simulated nodes sending 8,000 real queries a second for 15 s, the others' recall fell
to 73.5%. Admission worked as designed, and that was the fault: it filled the room up to 1,200 with
the flooder's queries, and their hits exhausted the holders' budgets.

## Steps

The second figure is from the test at a tenth of the rates, where the flooder's CPU is not scaled
down and so counts ten times. It is the worst 10 s of the worse of two seeds.

| Change | Full rates | Test |
| --- | --- | --- |
| None | 73.5% | 94.1% |
| A least proof of work of 1,024 hashes, also without overload. The flooder's budget then buys 100 queries a second, not 800 | 98.7% | 92.1% |
| Searchers count the network as busy whenever the threshold is lowered | | 92.9% |
| Searchers keep a margin of 4 when idle and 16 when busy | | 93.7% |
| A hit's weight in queues follows its query's work | | 95% or more on 6 of 6 seeds |

The two middle steps came from a wrong guess, that honest queries were being refused. They raised
the recall of the first 10 s, when the threshold falls during floods under way, from 92.9 to 97.2%,
and did nothing afterwards. Listing the misses by holder showed the real cause: 71 of 78 were one
holder with 0.8 Mbit/s, whose uplink was full of hits for the flooder. The flooder's IDs barely pass
the threshold and honest ones keep a margin, so the existing fair queues can tell them apart.

## Broad queries

A holder of many matches sends one hit marked *more*, and the searcher repeats the query in full if
it is narrow. Deciding what is narrow took three tries.

| Rule | Result |
| --- | --- |
| Fewer than 12 hits in all | A popular file with a dozen holders suppressed the repeat, and a series on one holder was lost: 4% of the results on 40 nodes. |
| At most 6 hits marked *more*, 1 s after the first | Once own queries got longer holds, a near holder's hit often came more than 1 s before the others. Broad queries were repeated in full, and hits rose from 3,050 to 3,640 a second on 500 nodes. |
| The same, and not before the query is 4 s old | In use. |

Hits for broad queries have their own budget of 20 a second at each holder, so they cannot use up
the budget for others.

## Offers without queries

An offer marked its ID as requested for as long as a seen query, so one friend could fill the filter
with invented IDs at no cost. A request that has timed out is now a free entry.

## What remains

Proof of work only prices a flood. A searcher spends about 1% of a core, so an attacker with a few
cores and its own software matches the work of all honest searchers together, and then takes its
share of the 1,200 queries a second. Nothing is misrouted and memory stays bounded, but recall falls.

## A rare file beside a popular one

On 30,000 and 40,000 real nodes, recall drifted down to 99.0% and 99.7% within two minutes. Nearly
all misses were rare files whose query also matched the most popular file, which gains a holder with
every download. A searcher opened only 512 hits for one query.

In the simulator, with 3,000 nodes, 1,200 holders of one file and three matching files with one holder
each, 40 searches found 49% of the rare files. With a limit of 4,096 they found 99%. Remembered hits
are now limited to 16 for each file, so that the extra ones displace no others. The large real runs
were not repeated, and a file with more holders than the new limit will show the same effect.
