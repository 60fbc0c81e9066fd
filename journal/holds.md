# Holds by spare capacity, and leaving the flood

## Problem

A route is the path of the query's first copy. In version 1, 86% of circuits crossed a weak relay, and weak nodes had to keep
relaying because that was their cover. With entries they need none. A prototype added `4 s × (1 / spare − 1 / 35 Mbit/s)` to each
hold. It gained 40% on mixed lines and lost 40% on slow ones, where every relay waits and nothing is steered.

## The hold

The offset is `unit × (reference / spare − 1)`, where the reference is the second highest spare capacity that the relay's friends
announce. On slow lines the reference falls, and with it the wait. The highest would let one friend set it.

Simulator, 6,000 nodes, 1.4 times the reference fetches, a tenth of the searches, one seed, about 800 fetches (230 on slow lines).
Rates are median / slowest 5% in Mbit/s, and differences below 0.3 are noise.

| Unit, ms | Most, ms | Jitter, ms | Placed copies | No copies | Slow lines | Search median with copies, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | | 30 | | 4.74 / 0.48 | | |
| 115 | 600 | 80 | 8.11 / 4.10 | 6.25 / 0.65 | 1.98 / 0.37 | 2.07 |
| 115 | 600 | 30 | 8.28 / 4.11 | 6.40 / 0.75 | | 2.09 |
| 250 | 600 or 900 | 30 | 8.18 / 3.92 | 6.13 / 0.68 | 2.08 / 0.41 | 2.15 |
| 60 | 400 | 30 | 8.43 / 4.41 | 6.27 / 0.71 | 2.20 / 0.41 | 1.73 |
| 30 | 300 | 30 | 8.36 / 4.33 | | | 1.57 |
| 60, with the reference capped at 70 Mbit/s instead of 35 | 400 | 5 | 8.75 / 4.16 | | | 1.68 |

The offset gains 32% without copies, and about 20% with them (8.77 against 10.5 on 3,000 nodes). Its size hardly matters: we
expected longer holds to find better routes, but they only lengthen the search and the route (7.4 hops with none, 8.4 at 60 ms, 9.0
at 250). Once weak relays are avoided, the fiber relays are 44% busy on average and 83% at the 95th percentile, and a route of
eight has a busy one. We ship 60 ms, 400 ms, a cap of 70 and a jitter of 15 ms. A tick of 25 ms instead of 50 saved 0.25 s of
search and changed no rate, and doubles the wake-ups.

## Leaving the flood

A rule such as "leave if each friend has three strong friends" cannot see that a weak node is the only bridge between two well
connected regions. So need is measured: a relay outside the flood still takes one query in 16, and offers it after 1.1 s. A friend
that requests it then has nobody else. Only requests from friends in the flood count, or two weak nodes would keep each other in.

On 3,000 mixed nodes at peak, 27% of the nodes leave, and an ADSL line sends 0.08 Mbit/s of batches instead of the 0.4 that it
sends on slow lines, where most are needed. There, turning the mechanism off changed recall by 0.2 points and raised the batches of
an ADSL line from 0.40 to 0.48 Mbit/s.

## When the budget is short

Version 1 offered the oldest queries first on every link. A relay that fell behind then sent the same queries on all links, and
dropped the same others. Behind one 20 Mbit/s relay, the far side saw 300 of 390 queries a second while the relay sent 990 bodies.

| Order | Queries a second on the far side |
| --- | --- |
| Those that no friend has requested | 300: all links offered them in the same tick, and a request from the near side counted |
| The fewest copies requested or on offer, with 0.5 s instead of 0.35 s left for the answer | 378 |

Together with 26 slots in a route instead of 32, that raised recall on 500 slow nodes from 94.8 to 98.2%.

## A flooder

A cap on each link cannot work alone. A link to the rest of the network carries every query, so a cap must exceed the peak, and a
flooder with nine friends gets nine caps. What tells them apart is that other friends offer the network's queries too. So a link's
allowance falls with what the other links add, and an offer beyond it is accepted when a second friend makes it.

The floor decides both cases. A flooder adds its number of links times the floor, and honest queries need the floor near their
origin, where nobody else has them yet. At 5% of the other links' rate, 400 nodes at ten times the peak reach a recall of 64%,
against 94% with no allowance. At 10%, a flooder with ten friends would be unbounded. We kept 5%: a flooder is likelier than a
tenfold peak. Up to four times the peak the allowance costs nothing that we could measure.
