# Answering each query once

## Problem

Relays forget a query 52 to 56 s after they saw it, each at its own time. A friend of an entry that repeats a query in that
window can have it accepted by that entry alone, so a hit names one of its clients: 82 of 1,024 probes succeeded. The same works
with an entry that has restarted. It also works in reverse: an entry that took the repeat refuses a later flood, and the *missing*
hit marks its clients.

## Options

Successful probes in the simulator, on 64 seeds.

| Fix | End of the filter's lifetime, of 1,024 | Missing hit, of 1,024 | Marginal epoch, of 1,024 | Restart, of 64 | Flooded during the downtime, of 64 |
| --- | --- | --- | --- | --- | --- |
| None | 82 | 81 | 65 | 64 | 64 |
| A. A fourth answer, *recent*. An entry withholds a query that all its friends *drop*. | 3 | 64 | 5 | 0 | 0 |
| B. The endpoint answers each query ID once | 0 | 0 | 41 | 0 | 64 |
| A and B | 0 | 0 | 29 | 0 | 0 |
| A, B, and a query of a marginal epoch reaches the clients with a route that ends at the entry | 0 | 0 | 0 | 0 | 0 |

We had expected A to suffice. It only moves the edge, because any memory at relays expires at different times. B is the root fix:
the endpoint remembers a query for longer than any relay floods it. It needs the endpoint to have seen the first copy, which A
ensures after a downtime, and the last rule where the entry had refused the epoch.

## Cost and limits

Recall at the peak stays 100%, and the search latency rises by 0.02 s. A node of the previous version reads *recent* as *drop*, and
never sends it, so an entry among such friends withholds the few queries that all of them already have.

The fingerprints are keyed and never stored. So a restart of the *endpoint* empties them, as do 300,000 to 600,000 matching queries.
Refusing queries when the set is full would let one flooder silence a holder for hours.
