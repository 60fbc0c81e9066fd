# A relay with more circuits than capacity

## Problem

2,000 circuits on a 2 Mbit/s hop must not slow the others, and must be told. 2,000 circuits on a
500 Mbit/s hop must all run. The relay may not know how many there are. Figures are from the
`slow-hop` and `busy-relay` scenarios in `vesna-sim`.

## Shedding

The relay admits a circuit if a keyed hash of its label is below a threshold. The question is what
moves the threshold. The slow hop worked at the first attempt: fast circuits took 27.6 s beside
2,000 slow ones and 27.1 s alone. The fast hop took five attempts.

| Attempt | `Congested` at downloaders | What was wrong |
| --- | --- | --- |
| Lower it 2% whenever a flow loses its only queued cell | 44,444 | 6 MiB is 350 cells, so with 2,000 flows *every* overflow hits such a flow. One circuit alone on 300 kbit/s was also shed. |
| Lower it every 2 s, to the share of cells served | 33,547 | A plain bug that looked like the same one: when data filled the memory limit, the arriving *request* was dropped, and the idle direction shed circuits. |
| Only data gives way to the memory limit | 13,618 | Each download had opened 2.5 circuits through the same bottleneck. At the minimum window, weights no longer limit a circuit. |
| No extra circuit below 2 chunks/s | 58 | A restart of the next node stalled the link, which read as overload: 1,280 circuits shed at sources. Unlucky circuits lost four cells in a row. |
| Ignore a stalled link, add a constant after loss, mark memory pressure as delay | 0 | |

We guessed the wrong cause in the second step, and added the count of circuits per link (linear
counting in 128 bits, by which spare capacity is divided) before finding the bug. It stays because
cells dropped at the reference peak fell from 289,000 to 159,000 in the run that introduced it,
together with the limit of four circuits per download. We did not measure it alone.

At 500 Mbit/s a full queue is only 100 ms long, below the controller's target, so downloaders kept
growing into 20% loss. Reporting a queue above half of the memory limit as a long delay cut the
drops from 112,000 to 59,000, at a price: that run's throughput fell by 12%.

## Memory

A link's queue was bounded by 2 s of the *uplink*, so a slow friend behind a fast relay held 6.3 MB
with 2,000 circuits and 1.7 MB with 20. It is now bounded by 2 s of what that link has recently
sent, or by one full request if that is more.

## Refusing requests

A relay also refuses a request when the link that its data would take is shedding that label.
Otherwise every hop before the slow one carries data that is then dropped, which is what would slow
the fast circuits that arrive on the same link.

## What the history checker found afterwards

On the slow hop, the retries themselves were the load. Opens had strict priority, and took the
uplink from errors, hits and searches. Requests and errors now have budgets (25% and 15%), and an
open that would only wait and be dropped is refused at once: breaks reported as a timeout instead of
`Congested` fell from 495 to 2.

Some circuits passed keepalives and no data for a minute. The shedder counted those keepalives as
service, and on a node with eleven slow links no single link starved six flows in 2 s. It now counts
data only, and collects evidence for up to 8 s.

Searches behind that hop still lose more than half of their results. The slow node is the root of a
tree, and must send each query to ten friends: 1.2 Mbit/s at 50 searches a second, on a search
budget of 0.9.
