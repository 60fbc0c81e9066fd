# A second request for an overdue query

The figures before [the second measurement](#the-second-measurement) understate the probe, and two of the options that they rejected were built later.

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

Each is one seed. Recall stayed at 100%, and the search latency within 1%. [The threat model](../docs/internals/threat-model.md#small-networks) has three seeds of the result.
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

## The second measurement

The published 0.9 to 13% came from guessers that had changed with the defence. Two losses were found by reading: the holder's guesser had dropped the hit's
delay on the same link at 650 ms, and the searcher's gave a lag of 0 to a friend whose offer was over 3 s late. Both are restored. Floods are now told apart by their IDs.

Restoring the feature changed little. The probe and the classifier were too weak. 1,000 nodes, seed 1, the first rule above, the old classifier:

| Probes for each friend, as offer delay / delivery delay in ms | Entries found, of 419 | Wrong |
| --- | --- | --- |
| 0 / 120, 220, 350, 650, with the published features | 4 | 0 |
| The same, with the restored ones and the count of misses | 8 | 3 |
| 100, 200 / 250, 350 | 63 | 34 |
| 100, 200, 300, 450 / 0: no blocking, the last two without mutual friends | 95 | 63 |
| 150, 300 / 250, 350, without mutual friends | 169 | 94 |
| 12 that adapt to the friend's responses (of 411) | 281 | 153 |

- **The offer can be late too.** The timeout starts with the request, so an offer just before the first honest one blocks the relay longest.
- **The observer sees whether its copy was taken:** otherwise the relay offers the query back. A *miss* is a taken copy whose hit arrives on another link. No client has one.
- **It gives the query to none of the target's friends,** so the flood reaches the target's neighbours at about one time.
- **The classifier could not isolate few true cases.** A leaf needed a curvature of 8, and a rare true sample starts with 0.045. On 300 nodes without any second request,
  no false case had zero misses, and the guesser still found 0 of 88 entries. With leaves of 2 and four folds, it finds all 88. So the missing control had hidden a broken guesser.
  Among the candidates for the user, leaves of 2 were worse: with the entry granted, 39 right and 23 wrong, against 37 and 12.

The first wrong guess above, that the wait is the leak, was wrong itself. Hits follow the query's path back, and a client has one entry. So every flood in which the entry
takes the observer's copy is a test that its clients pass and other holders may fail. No timeout ends that.

### The late copy yields

With the first rule, the observer's copy won if it arrived before the second one: up to a timeout and a delivery after the honest offer. Now, once a further friend is asked,
only that friend's copy is used at once. That leaves the timeout alone, which is about what an honest delivery takes.

| Detail | Why |
| --- | --- |
| The late copy is kept until 1 s after the first request. | Refusing it would lose the query when the second friend withholds. Using it after one more timeout would let a slow second friend restore the probe. |
| A copy on a client link waits too. | Any friend can block on its relay link, and deliver as a client. |
| Each timeout asks one more friend, up to four. | Two friends together blocked a relay for 1 s. They now block it for two timeouts. That is tested, but its effect on the guesser is not measured. |

The table now names up to four links of a query, and holds one copy of it, still for 1 s at most.

The cost on 200 nodes for 55 s, before / after:

| Scenario, seed | Recall, % | Search latency, s: median | p95 | Flood, Mbit/s |
| --- | --- | --- | --- | --- |
| `peak`, 1 | 78.4 / 78.7 | 1.33 / 1.34 | 2.28 / 2.31 | 0.422 / 0.423 |
| `peak`, 2 | 100 / 100 | 1.18 / 1.17 | 1.87 / 1.89 | 0.441 / 0.443 |
| `peak`, 3 | 100 / 100 | 1.17 / 1.17 | 1.92 / 1.91 | 0.432 / 0.430 |
| `slow-lines`, 1 | 81.3 / 80.2 | 2.38 / 2.39 | 3.70 / 3.83 | 0.341 / 0.359 |
| `slow-lines`, 2 | 100 / 100 | 2.04 / 2.05 | 3.14 / 3.14 | 0.359 / 0.360 |
| `slow-lines`, 3 | 100 / 100 | 2.05 / 2.05 | 3.17 / 3.18 | 0.341 / 0.347 |

Not built: giving clients a copy from another link than the relay's own. It would give clients misses, but needs a second copy of every query, or shows which ones match.

The gain, with the final guesser on 1,000 nodes. Each cell has the first rule / the present one.

| Seed | Entries found, % | Right less wrong guesses, % of the entries | Holders named with a download, % |
| --- | --- | --- | --- |
| 1 | 69 / 55 | 38 / 39 | 3.6 / 3.2 |
| 2 | 57 / 51 | 33 / 27 | 5.0 / 2.4 |
| 3 | 71 / 40 | 41 / 24 | 4.2 / 0.47 |

So it is a modest reduction, and none on seed 1. A first run of that seed gave 35% and looked like a halving, but its observer ignored second requests.
One that is asked second now has priority over a slow honest friend. It may help to use the late copy as soon as the last friend is overdue too; that was not tried.

With 36 probes for each friend in place of 12, seed 1 gives 67%. On 10,000 nodes, 12 probes find 19% of the entries, and with a download the observer names 3.2% of the
holders, against the published 0.4% and none. All these runs precede the rounding of holds to the nearest tick.
