# What one holder can answer

All figures are simulated, one run each, and most runs are shorter than their presets.

## Breaking news

Recall for the news was 42% on every seed. That is 600 of 1,440 searches a second: the holder's limit of 500 hits, and a fifth more for retries.
Half of the searches are single words, whose hits were in a class with 8% of each line.

| `bench-news` | Recall for the news, % |
| --- | --- |
| Before: seeds 1 and 3 | 41.8, 42.3 |
| Hits of 512 bytes and a limit of 2,500: seed 1, 50 s | 98.6 |
| **That, and a holder's only match for a common word is a broad hit:** seeds 1 and 2, 50 s; seed 3, whole | **100, 100, 100** |

A narrow hit was rejected for that match: if the common word is also broad, thousands of holders have one. Relays pass only one broad hit of a query
before data. A member that repeats a word can now make a fast holder seal 2,500 hits a second. The CPU time of that was not measured.

## The weak holder

| Recall, %, 200 nodes, 60 s | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| `peak` | 80.7 | 100 | 100 | 100 | 100 |
| `slow-lines` | 85.3 | 100 | 100 | 100 | 95.7 |

**The target of 99% on the worst seed is missed.** On seed 1, a holder on 1.37 Mbit/s has 46% of the files, and is asked for 452 hits a second. A hit to
its entry has about 300 bytes: 115 of header and routes, 49 of HPKE, 44 of ticket, and 93 of description. In full packets, that is 95% of its
line, with nothing left for a download. It sends 365 a second, each in a packet of its own. While data waits, hits get 40% of the line.

| Attempt | Result |
| --- | --- |
| Short queries, hits and tickets | `peak` 80.1, `slow-lines` 82.4 |
| **The budget is charged for each hit's true length and the line's state,** and a hit is about 6 bytes shorter | 80.7, 85.3, measured with the next row |
| 90% instead of 80% of an idle line for a node's own hits (4b7671ac, reverted in 4beb48c0) | No gain: 91.9 against 92.0 without fetches. The line is full first. |
| 60% instead of 40% while data waits | `peak` 89.0, and seed 5 of `slow-lines` 99.7. The six fetches from that holder fall from 0.53 to 0.29 Mbit/s together. Rejected: they are the slowest 5%. |
| Hits without a route and a ticket, of 200 bytes | Not built. They would still take 59% of the line, and each download would need a locator. |
| Sole copies first, which are 307 a second | A holder cannot tell them from files that others have. |

`known_issue_slow_holder_misses_searches_at_the_peak` stays, at 92% instead of 80%.

### No share of the line reaches the target

On 53be5599, seed 1 has 80.1% on `peak` and 81.1% on `slow-lines`, and seed 5 of `slow-lines` has 95.5%. The other seven runs have 100%. Every miss of
seed 1 is a file whose only copy is on that holder.

| Simulated, 60 s | Hits get 80% of a line, or 40% while data waits | Always 95% |
| --- | --- | --- |
| Recall, %: `peak`, seed 1; `slow-lines`, seeds 1 and 5 | 80.1; 81.1, 95.5 | 92.5; 90.3, 100 |
| The six fetches from that holder on `peak`, Mbit/s together | 0.58 | 0.14, with two breaks |

So even a line that serves almost no download misses 99%. Beside downloads, 447 hits a second would have 144 bytes each. A hit's key, tag, ticket and
description take 186 without any header or route. Only a second holder, or a deposit, removes this limit.

## A large holder whose friends are all on ADSL

In seed 3 of `slow-lines`, a holder of 2,827 files was given 20 Mbit/s, its friends at most 2, and eight fetches. Its 239 hits a second take
1 Mbit/s of the entry's uplink, where they get 0.7 beside data. That entry is the bottleneck: the fetches share about 0.5 Mbit/s.

| Variant | Recall, % | Fetches that failed |
| --- | --- | --- |
| The entry drops what it cannot send | 95.5 | 1 of 8 |
| **The holder keeps within its entry's share** | 95.3 | 0 of 8 |

That is no gain in capacity. It was kept because the holder then serves retries first and marks what it leaves out, which an entry cannot do.
Only several active entries would add capacity, and the friends that they have in common would name the holder.
