# Forgetting an answered query within 60 s

## Problem

Nothing about a search may be kept beyond 60 s. [An endpoint kept the fingerprints of its answers for hours](repeated-queries.md), because relays forget a query at different times. A replay in
between reaches one entry alone, and a hit then marks its clients.

## Options

| Option | Result |
| --- | --- |
| Deterministic replies | The leak is whether a hit comes, and not its content. |
| A query that expires within 60 s | It needs clocks that agree to about 10 s, and its deadline would show the entry's clock. |
| A short memory alone | In a prototype, 20 of 1,024 replays singled out the entry, and 21 did by a missing hit. |
| **A relay takes a replay in the last seconds of its entry, and floods it at the expiry** | 0 and 0. The new edge, where the hold begins, is harmless: a replay either changes nothing or starts a complete flood. |

The long memory was a leak itself. A query that flooded while the entry was offline, and was replayed a minute later, was answered by that entry's clients alone, 1,024 times of 1,024.

## What the review changed

| The prototype | Its fault | Now |
| --- | --- | --- |
| A query that no friend had taken lost its route at once. | The sender's own relay may have flooded it, so a search through an entry with a silent friend lost its hits. | It keeps its route. A replay is held for 7 s, and is new afterwards. |
| Every endpoint forgot after 51 s. | Behind an entry of 0.3.0, that is the third option above. | The entry's status has a flag. Without it, its clients keep the long memory. |
| The expiry was at 54 s. | Half of a relay's old friends still refused the replay then. | It is at 56 s, when they have forgotten it, and the sweep is every 2 s. |

The flag is the entry's alone. One that depended on the entry's friends would let each of them switch the clients' answers on and off.

## A network of both versions

In the simulator, with half of 60 relays like 0.3.0, none of 128 probes of each kind succeeds, behind an old entry or a new one. Without the flag and the hold, 4 of 128 do.

On 30 real processes with an observer that replays a query to one entry five times a second, from 46 to 58 s after the first copy:

| Nodes of 0.3.0 | Holders that answered each of 4 replays | Holders that answered none | Fetches |
| --- | --- | --- | --- |
| 0 | 30 | 0 | 30 of 30 |
| 14, but not that entry | 12: every new one behind a new entry | 18 | 30 of 30 |
| 13, with that entry | 8: the same | 22, with that entry's clients | 30 of 30 |
| 30 | 0 | 30 | 30 of 30 |

So an answer shows that a holder and its entry have both upgraded, and not which entry that is. Any change of an endpoint's behaviour divides the holders in that way.

## The anonymity benchmark

On 600 nodes, seeds 1, 2 and 3, before and after this change and the endpoint's errors. The figures vary as much between seeds as between versions.

| % | Before | After |
| --- | --- | --- |
| A friend names a searcher; a downloader | 0; 0 | 0; 0 |
| A friend names a source | 0.43, 0.44, 0.38 | 0.51, 0.44, 0.44 |
| Late delivery finds a holder's entry | 66, 51, 49 | 81, 62, 39 |
| The same, less the wrong guesses | 42, 38, 24 | 38, 43, 24 |
| A friend names a holder by its own download | 3.1, 7.2, 4.4 | 2.3, 8.4, 6.0 |
| The same, with the entry granted | 12, 15, 16 | 10, 14, 12 |

## What remains

These replays still mark an entry's clients. None gives more than [the last copy of a new query](late-delivery.md), which needs no wait.

- The entry holds the observer's copy while its friends hold another: 935 of 1,024 in the prototype, against 917 for a new query.
- The entry has started since the first flood, and is offered the replay while its friends hold it. Its clients then answer a few seconds early. That is from reading the code. The downtime's leak above was open at each such start.
- Behind an entry of 0.3.0, that leak is unchanged.
