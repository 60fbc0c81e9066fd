# What a circuit gave away, and what one member could deny

## Problem

A review with modified nodes found three leaks and four ways to deny a download. The tests in
`crates/vesna-proto/src/endpoint/transfer/tests` and `scheduler/tests.rs` keep each case.

| A member could | Because | Now |
| --- | --- | --- |
| Tell whether two files have one holder: 66 of 66 pairs | Uploads were keyed by a label that the downloader chose | The key is a 128-bit hash of the ticket and the nonce |
| Read a holder's key rotation phase to the second | A ticket worked until its key was erased, on any route for its file | A sealed random expiry, and routes bound to the ticket |
| Read a file's size from the first data cell | The proof and the last chunk were not padded | Two fixed lengths |
| Leave 9 of 60 fetches unfinished with repeated hits of a false size | 16 sources were kept by their claimed rate, and one unproved size excluded the others | Below |
| Get 64% of a source's opens ignored | One ticket opened any number of circuits, and a full table was silent | Four circuits a ticket; the longest silent one is evicted |
| Shed other friends' circuits with random labels | One threshold per outgoing link | One per arrival link |
| Fail a resumed download with a forged `Close` | Any source was believed | A download never fails by itself, and only a source that delivered can discredit it |

## The circuit's ID

Deriving only the 64-bit label would leave a collision to 2^32 hashes. Keeping the label free beside a
128-bit ID would leave errors, which carry only the label, and the source's own queue. So the label
is the first half of the ID, which the source checks, and each request carries the other half.

The ticket's expiry is in milliseconds. In seconds, it would show the phase of the source's clock.

## Padding

Rates are from the hit, in the simulator, across 7 idle hops of 20 Mbit/s; medians of 16 seeds.

| Data cell | Bytes | 200 MB, Mbit/s |
| --- | --- | --- |
| Padded to the longest proof, that of a 64 GB file | 17,547 | 16.24 |
| **Groups of 32 chunks share their upper nodes** | 17,003, or 17,547 for one in 32 | **16.71** |

Sending the upper nodes in a separate control cell would give one length. But that cell can be lost or late while its chunks
arrive, which needs a second buffer and a second recovery. Fetching one chunk of each group early needs neither: a chunk is
requested short only when its nodes are already verified. The last group is short too, or its length would show the size modulo 32
chunks. A relay that carries a whole download can still count its cells. Cover traffic against that was not built.

## Forged hits

Our first plan was a random sample of hits, fair by arrival link. Every hit now arrives through the entry, so there is nothing to
be fair by, and new tickets are free, so removing repeats is not enough. Only a chunk tells a real source from a forged one. A probe
costs the downloader less than the hit cost the forger, so it keeps 1,024 hits and tries them in rounds that triple, up to 256 at a time. Each claimed size needs its own chunk
sets, so only four sizes above 4 GiB are tried at once. With 300 forged
hits that all rank above the one real hit, the download ends within 25 s. A forger that holds the file and serves it slowly is only
replaced at the ordinary pace, and one that gets 1,024 hits in first wins that round.

We also dropped the idea of limiting data until the first acknowledgment. The forger receives the data and can acknowledge it,
so the limit would only cost every honest download a round trip.

## The shedder

A threshold per arrival link was not enough. A full queue dropped from its longest flow, and a flooder's flows have one cell each,
so the honest flows lost their cells. The drop now takes the arrival link with the most cells first.

## What remains

A member with many tickets gets many shares of a source's uplink, and can claim a short remainder for each. In a crowd it can hold
the oldest circuits of one file. Two downloads that slow each other suggest one holder or one relay.
