# Review of protocol version 2

A reading of `vesna-proto` by a model that wrote none of it, for new ways to tell that a friend is an end, to link two files
or circuits to one node, or to deny service. Each test below failed before its fix. The simulated ones are in
`tools/vesna-sim/tests/promises/probes`, mostly on 60 nodes.

## Confined queries

A query has no hop limit, so that nobody can send one to a single entry. But the entry decides separately whether to
*summarize* a query and whether to *offer* it, and its friends decide whether to take it. Wherever these disagree, a hit
proves that a client of that entry holds the file. Four of the findings are of this kind.

| Cause | Confined before | Change | After |
| --- | --- | --- | --- |
| The entry's clock is wrong, which its status tells every friend. It accepted epochs that no other relay floods. | 4 of 4, at 3 hours | Summaries go by the median clock alone. | 0 of 4 |
| A draining entry offered nothing and still summarized. Its status announces that. | 4 of 4 | It does neither for other relays' queries. | 0 of 4 |
| A friend attaches as a client and requests every query, which is charged to the budget for offers. | 35 of 40 | A client's requests get 15% of the uplink, and wait until the query is flooded. | 0 of 40 |
| Relays forget a query after 52 to 56 s, each at its own sweep. A repeat can find the entry the first to have forgotten. | 7 of 128 | None | **7 of 128** |

### Overload

The entry has 2 Mbit/s, and the friend also offers it queries that match nothing. Confined queries of 40:

| Queries a second | No requests | Requests | With the 15% limit | Also with a cap on each friend's charge |
| --- | --- | --- | --- | --- |
| 200 | 0 | 15 | 4 | 9 |
| 300 | 0 | 35 | 13 | 14 |
| 400 | 1 | 40 | 17 | 16 |

The cap charged at most half of the budget for one friend's answers, statuses and client messages. It gained nothing, and
was removed. Two other ways to empty the budget confined no query: 1,500 attachments a second that provoke statuses, and
60,000 offers a second that provoke answers. The latter silenced an entry of 0.5 Mbit/s altogether.

The root fix makes the entry withhold a requested query until a friend other than its sender has it. Summaries still leave
at once, so the client's request overlaps the hold. Two conditions were measured on one seed, with
`vesna-testnet generate PRESET --nodes 500 --duration-s 32 --measure-from-s 20`:

| The query is released | `peak`: recall; median / p95 latency, s | `slow-lines` | `idle-hops`: median first byte, s |
| --- | --- | --- | --- |
| At once | 99.94%; 1.56 / 2.38 | 99.82%; 2.65 / 3.88 | 0.74 |
| **When a friend has offered it or been offered it** | 99.94%; 1.59 / 2.49 | 99.82%; 2.68 / 3.97 | 0.74 |
| When a friend has offered it or requested it | 94.72% | 95.67% | 0.82 |

The last should close the filter's edge too, but a friend that already has the query answers *drop* and cancels its own offer.
A fourth answer, for a query that is still in the friend's pool, would tell that from an old one. It was not tried.

### The filter's lifetime

Every finite memory has an edge, and a friend finds the entry's by repeating its offer. A wider random lifetime lowers the
rate of success and leaves the attack. The edge disappears only if a client remembers the queries that it has answered until
their work expires, about 90 minutes. That contradicts forgetting a search within 60 s, so it was not done.

Not tried: an answer has a spare code, which could say that the friend saw the query more than a few seconds ago. An entry would
withhold a query that all its other friends answer that way. That should narrow the edge, and cover a restart, without the
recall that waiting for a request costs.

## Other findings

| Finding | Before | Change |
| --- | --- | --- |
| The allowance counted queries, while admission and lines count bytes. A query can be 18 times the usual length. | One link added 7 times its allowance. | The extension is charged when the query arrives, and may put the allowance into debt by one second's worth. |
| A search sent its next page query 1.5 s after its last hit, without virtual hops. The hit's sender could time the true round trip. | 1.4 to 1.6 s for all 8 searchers | A hit counts for the round only after the searcher's virtual hops. |
| A download flooded a locator as soon as an error or a close ended its last circuit, which leaked the same round trip. | Within one poll | The locator waits for the circuit's virtual hops, unless the break is a timeout or the own entry is lost. |
| Only samples made a target common, so the pages of a flooder had the weight of a series' pages. | A weak relay passed 2 of a page's 29 hits. | Page queries count too. |
| Data cells have no least length, and each operation on a queue scans its flows. | 2,000 empty cells made 2,000 flows, and the memory limit allowed 18,000. | At most 384 flows, as many as full cells can form. |
| The loss of any friend's link ran the choice of the active entry, against invariant 4. | A friend that is no entry could time a pending switch. | Only an entry's link does. |

## Found by reading, and left

None of these has a test.

| Finding | Why it stays |
| --- | --- |
| A draining entry still offers its clients' queries, and no others. | Without that, a search that is under way during the handover waits for its repeat. The observer cannot cause a stop. |
| 65 forged hits that claim more matches, or 11 that also call the query common, end a search as incomplete. | Hits are unauthenticated. The user is told, and can ask for more. |
| Surveys for one file can use up a holder's budget for all of its files. | Any budget per node links its files. |
| A mirror yields to its user's download at once. | The yield protects the user's speed. |
| One friend can fill the 4,096 delayed errors of a relay. | Other circuits then report a timeout instead. |
| Any friend can keep a weak relay in the flood by attaching to it. | An entry does not choose its clients. |

## Read and found sound

| Subject | Why |
| --- | --- |
| Messages from a friend that is no entry | Its cells, queries and summaries are dropped. Its status is stored for display only. |
| The relay's statuses and marks | They derive from the relay's own scheduler and flood. Only the measured line rates are shared. |
| Extreme statuses | Times have 40 bits, so no sum overflows. `attainable_kbit` is capped, and the second highest counts. `max_id` = 0 costs no more than the work budget. `sample_bits` is only compared. |
| Arithmetic on remote values | Marks are clamped when decoded. A page's share is within (0, 1]. A region's depth is capped, and its shifts are checked. Every divisor that is a line rate is positive. |
| Chunks and requests | An index out of range fails verification, and a request has at most 64 chunks. Counters end a circuit before they wrap. |
| Memory | Answers, requests, deferred offers, the pool, pages, surveys, hits, uploads and their inputs each have a limit. |
| What lingers at a relay or holder | The pool and `Recent` keep 2 s, pages 20 s, a mirror's history 17 s, its demand counters 30 s, and the filter 56 s. |
| Reports | Nothing answers them, and they change only displayed counts and which copies a mirror evicts. |
