# Review of the longer routes, the flood's timing and the weights

A model-run review of the protocol's changes from 0e748369 to 683f5fe1, by a model that wrote none of them. All runs are of 683f5fe1.

## Anonymity

`vesna-sim anonymity --nodes 1000`, seeds 1, 2 and 3. The *advantage* is the right less the wrong guesses of the entry, as a share of the occasions.

| Guesser | Advantage on 5ce86a19, % | Now | Named by a friend on 5ce86a19, % | Now |
| --- | --- | --- | --- | --- |
| Searcher: all | 11, 12, 18 | 1, 13, 12 | 0 | 0 |
| Downloader: all | 24, 24, 28 | 27, 25, 26 | 0.01, 0, 0.05 | 0 |
| Source: timing | 13, 13, 15 | 12, 11, 12 | 0, 0, 0.01 | 0.02, 0, 0.01 |
| Source: all | 23, 23, 26 | 25, 24, 26 | 0.54, 0.47, 0.44 | 0.57, 0.41, **0.64** |

Seed 3 names more sources than any earlier seed. The three have 137 such cases against about 122, which differ by one standard error.
Two of them miss the target of 0.5%. `holders` and the tests of a line were not run, although the weights change how a relay and its endpoint share that line.

## Faults

`faults --nodes 400 --duration-s 120 --fetch-load 3 --steady-rate-mbit 6` in the simulator, with the unchanged checker. No rule was violated.
`NoRefetch` and `QuickRestart` had no case, and the simulator has no memory for `BoundedNodes`.

| Seed | Fetches | Recall, % | Certain breaks | Slowest report, s |
| --- | --- | --- | --- | --- |
| 1 | 324 | 99.70 | 9 | 8.1 |
| 2 | 418 | 99.65 | 17 | 8.0 |

## What a liar gains

From the code, unless a row has figures.

| Change | Finding |
| --- | --- |
| Slots of 5 bytes | A guess names one of `n` links with a chance of `n` in 2^40 for each key. Link numbers are drawn locally, and a client's differs from its friend's in the first byte. |
| Holds, and batches outside the flood | A false `sample_bits` slows only the liar's link. |
| A second request's priority | The copy that yields waits up to 1 s beside the transmit queues, with its link, and then up to 2 s in them. Only requested copies are kept. |
| The bound on control messages | The link drops nothing. An error that waits 2 s expires in the scheduler, as before, and the ends' timeouts report that break. |
| The filter's levels | It still evicts no seen query. Fingerprints grew from 22 to 32 bits. |
| A stalled link | A friend that stalls stops the shedding only on its own link, whose cells still expire. |
| Weights at a source | The local weight depends on the uplink's rate, and is not encoded. |
| A silent main route | Withholding causes up to one locator every 6 s without a reported break. The threat model says so. Stalls cannot postpone locators for long: they are over 2 s apart, and a hold takes about 1 s at 4 virtual hops. |
| The shortest download first, since reverted | A slow source of a short download kept another from searching for a faster route: 93 s instead of under 75 s, on two of three seeds. |

## The harness of the full peak

| Planted fault | The tests as written | Now |
| --- | --- | --- |
| No clock is dilated; a futex's timeout is not converted | | Fail, at assertions that they had |
| **Only the harness is dilated, so each line is faster by the factor** | No assertion detects it. | Fail: a fetch on a slow line must take its time. |
| The limit ignores the entry; phases overlap; the entry's load is inverted | Fail | |
| **A full downlink is never the cause; the slowest 5% are the fastest** | Pass | Fail |

None of those faults was in the code. The conversions in `epoll_wait` and `recvmmsg` were only read.
[The figures](../full-peak.md) have two biases in the product's favour. A full downlink is the first cause that is tested, and includes what the node
relays or receives twice. Limit A counts only the fastest entry and the holders at time 0, so the true limit can be higher.
The rows on the user's other downloads come from no code in the repository, and were not checked.
