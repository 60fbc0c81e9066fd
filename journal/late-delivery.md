# A second request for an overdue query

**Problem.** A relay that has requested a query from one friend asked no other for up to 1 s. An observer offered its own query to all its
friends, and delivered it to one of them 650 ms late. By then every other relay had it by another path, so the hits that still came from that friend
were those of its clients. On 1,000 nodes, that found a holder's entry in 99.5, 100 and 99.5% of the cases (61d13dc, seeds 1 to 3), and with a download
the observer named 7 to 10% of the holders. On 10,000 nodes the flood takes longer, and the published figure was 28%.

## How much delay the probe needs

One seed on 1,000 nodes, before the change:

| Delay, ms | 0 | 150 | 300 | 450 | 650 |
| --- | --- | --- | --- | --- | --- |
| Entry found, % | 0.7 | 14 | 18 | 67 | 100 |

A wrong guess: that the observer could do as well without blocking, by giving the query only to distant friends and offering it to the target just in
time. With offers after 250, 370 and 490 ms, that found 14%. So the wait is the leak, and shortening it helps.

## Options

| Option | Why not |
| --- | --- |
| A shorter fixed wait | Slow lines take 400 ms for an honest delivery, and would get most queries twice. The other friend also offers again only after 350 ms. |
| Refuse a late delivery | The relay is then last all the same, which delays its clients' hits on every link. It also loses queries. |
| Fetch a second copy for a client's request | It tells a friend that a client has a match. |
| **Ask the next friend that has offered it, once the request is overdue** | Built. A batch gains a list of IDs. |

*Overdue* is a multiple of the median, over the relay's links, of the time from a request to its query. The guesser now tries 120, 220, 350 and 650 ms, and also
reads how much later a holder's hits arrive on any link.

| Multiple | Entry found, %: 600 nodes, with 250, 400 and 650 ms | 1,000 nodes, the present delays | Flood, Mbit/s: `peak`, 200 nodes | `slow-lines` |
| --- | --- | --- | --- | --- |
| No second request | 100 | | 0.446 | 0.359 |
| 1.5 | 4 | 16 | 0.448 | 0.371 |
| **1.2** | | 0.7 | 0.452 | 0.376 |
| 1.0 | 1 | 0 | 0.455 | 0.385 |

Each is one seed. Recall stayed at 100%, and the search latency within 1%. [The threat model](../docs/threat-model.md#small-networks) has three seeds of the result.
On 10,000 nodes, the probe fell from 28% to 0.4%, and the holders that a friend names with its own download from 5.0% to none of 1,372 (seed 1).

## What a friend can do with it

- **A request for a query that was not deferred** is ignored, or it would skip the hold. Each deferred query is sent once.
- A friend learns that another was slow with a query, a little earlier than from the answer to its repeated offer. It does not learn which.
- A friend that withholds costs one more copy of each query, as before.
- **Two friends of one relay still block it for 1 s,** if they make its first two offers. Friends that are half of its links can also raise the median.
  So the rows with *entry granted* remain the bound.

## Invariant 2

The table of second requests names up to two links for a query that has not arrived. Each link's intake already held the same facts, as its requested and
deferred IDs, for 2 s at most. The table indexes them, and forgets the links when the query arrives or after 1 s. So the invariant's text in the protocol now names
these requests, which it had left out; the duplicate filter still names no link.
