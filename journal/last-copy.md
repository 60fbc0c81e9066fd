# The last copy of a query marks an entry's clients

## Problem

A study found that a query with two routes singles out an entry's clients in 917 of 1,024 tries, on 60 simulated nodes. A friend of the entry floods one copy elsewhere, and delivers another to the entry
0.1 s late. The hits on the second route are then those of the entry's clients.

## It needs no second route

The observer sees on which link a hit arrives, and the second route comes back on the entry's link alone. So this is the [late delivery](late-delivery.md) with a fixed delay. We had first meant to bind the
route to the query, which would have changed nothing.

On 30 real processes on loopback, each with a file, and a modified observer with seven friends. Each holder got 16 queries of each kind:

| Nodes of 0.3.0 | Hits through the entry, two routes: each of its 2 clients; the next holder | One route |
| --- | --- | --- |
| 30 | 16; 0 | 16; 1 |
| 14 | 16; 1 | 16; 2 |
| 13, with the entry | 16; 4 | 16; 4 |
| 0 | 16; 1 | 16; 0 |

None of the 1,920 hits for two routes differed in its route and its link.

A small network is the observer's best case, since the flood reaches all of the entry's friends within the delay. On 600 simulated nodes, the benchmark's `two-routes` finds 28, 24 and 9% of the entries (seeds 1 to 3), where the
adaptive delays of `holders` find 81, 62 and 39%. So the published figures were not too low.

## Attempts

The seeds of 8, with 60 nodes, on which 16 queries rank the user above every holder of another entry. The observer chooses the best of six pairs of delays for its offer and its delivery.

| Rule | Seeds | Hits that arrive, % |
| --- | --- | --- |
| As shipped | 8 | 100 |
| The entry always asks a second friend, whose copy has priority (`request_timeout_factor=0`) | 6 | 100 |
| The entry withholds a query from its clients until a friend has *requested* it | 7 | 52 |

With the second rule, the observer delivers at once, or offers a little later. With the third, one friend that requests the query adds too few holders to hide among.

## Why no rule of the flood closes it

A flood ends, so some copies are forwarded to nobody, and only clients answer those. Whoever sent such a copy sees those hits. Giving clients a copy from a further friend makes that friend the observer,
without any probe. The hit would have to leave on a path that other relays' hits take too and that no query has chosen, which is a [tunnel](tunnels.md).

So nobody should rely on an entry being unknown to its friends. The threat model's rows with *entry granted* are the bound.

**Test.** `known_issue_last_copy_of_a_query_singles_out_the_clients_of_an_entry`.
