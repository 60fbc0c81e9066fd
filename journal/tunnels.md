# Tunnels and token queries: built, and rejected

In version 1, the friend that carried a download nearly always knew that its neighbour was the end, and which query the
circuit belonged to. Nothing at an acceptable speed hides the first fact, so this design tried to hide the second. The
prototype is commit `79f1ac1`, followed by its revert. [Entries](../docs/internals/protocol.md) were chosen instead.

## The design

- Readable queries and hits travelled through an encrypted *search tunnel* of 4 to 7 hops, found by random walks.
- A circuit got its route from a second, opaque *token query*, and downloads were padded.
- Optionally, a *data tunnel* of 1 or 2 hops led through friends that the user trusted.

## What it gained

Against a friend that only logs, it worked. On 1,000 simulated nodes, one seed:

| | Version 1 | Tunnels and tokens |
| --- | --- | --- |
| The first hop links a circuit to its query | 99% | 0.9% |
| A given friend has both user and recording, per fetch | 12% | 0.10% |

On 1,000 real processes at 400 searches a second, one run each, with rates as median / slowest 5% in Mbit/s:

| | `peak` | With three fiber holders of each large file | `churn`: recall; failed fetches |
| --- | --- | --- | --- |
| Version 1 | 8.23 / 2.10 | 12.1 / 4.90 | 96.4%; 1.2% |
| Search tunnels and tokens | 9.09 / 1.71 | 13.0 / 5.04 | 77.9%; 8.2% |
| With data tunnels too | 7.08 / 1.16 | 10.4 / 4.29 | 78.7%; 9.1% |

The prototype never checked that a tunnel was alive, which probably explains the last column. On simulated slow lines,
the rate fell from 1.52 / 0.35 to 0.93 / 0.18.

## Why it lost

The wrong assumption was that a friend who modifies the software to log would not also send messages. Three probes, each
run in the simulator:

| Probe | Result |
| --- | --- |
| The first hop answers a flooded query with a marked hit, and watches that hit return to its neighbour. | It read the query in 200 of 200 trials. |
| Any friend sends a query with a lifetime of 0, and floods the same ID elsewhere 3 s later. The neighbour's filter drops the second copy, so its hit is missing. | 200 of 200 verdicts on what the neighbour holds were right. Version 1 has the same leak. |
| A liar answers every walk that reaches it, with a forged length. Nodes kept the best of 48 walks. | 1% of the nodes captured 20% of the search tunnels, and 5% captured 66%. |

The design also broke promises. Every node mapped a query's ID to its arrival link for 2 s and routed by that, which is a
record of each search. A token's route needed a flood that overload may drop, so it was not valid for ten minutes. And
the length of the last cell identified the file despite the padding, which voids the 0.9% above.

## What carried over

| Lesson | In version 2 |
| --- | --- |
| The first hop learns everything under every design that was tried. | The user chooses it, and the other friends carry nothing of the user's. |
| An automatic choice ends at an informer that is always online: for 98% of the users within four weeks, in a model. | No claim, rate or outage changes the list of entries. |
| A short-lived copy must not suppress a later one. | A query has no lifetime. |
| A path that nobody checks fails under churn. | An entry is a friend, whose link reports its own failure. |
| Only copies on fast lines moved the slowest 5%. | Mirrors |
