# Measuring what a friend learns

This is the benchmark of version 1. [Its successor](naming-users.md) scores an observer on naming the user.

The target is stated per link: at 50% recall, a friend is wrong at least as often as right, on 90%
of links. Measuring that directly takes about 100 circuits on each of 90,000 directed links, and
for the searcher, whose prior is 1 in 10,000, tens of thousands of floods per link.

## What was built

| Problem | Options | Choice |
| --- | --- | --- |
| Too few true searches per link | Every node searches 16 times: 1.6 billion query arrivals. Or importance sampling. | Observers' friends search 16 times, their friends 4 times and all others once, with inverse weights. Most false positives are nearby searchers, so they are the ones to oversample. |
| Too few circuits per link | Pool all links, which hides that priors range from 5% to 90%. Or split the estimate. | Circuits give the flagged share at each depth and class of line. Flood trees give each link's share of each depth: one flood holds the route to every possible source. |
| A hand-written rule understates the attacker | One statistic per guesser, or a trained model. | Boosted trees over each guesser's features, scored across observers. Features that are weak alone multiply: on strong lines, slots gave 53%, hit timing 51%, marks 63%, and all together 89%. |
| 50% recall can be gamed | A flat table of hops passes more links while it exposes its lowest draws with certainty. | Every row also has the recall at 90% precision. |
| Routes expire after 11 to 22 minutes | Simulate the wait, or step the clocks. | All clocks step together, 20 s a round. |
| A relay has no keys to test a route with | Make the observer a downloader, or replay. | It replays a circuit's first cell, and numbers each probe in the reverse route. |

## First results

At 1,000 nodes, commit 41c52d0, with the defences as first designed. Precision is on the median
weak / strong link.

| Guesser | Precision, % | Links passing, % |
| --- | --- | --- |
| Searcher, all together | 38 / 57 | 52 |
| Downloader, all together | 100 / 69 | 16 |
| Source, one circuit | 94 / 89 | 0.1 |
| Source, repeats for one file | 100 / 100 | 0 |
| Source, series of files | 99 / 100 | 0 |

## Leaks that were closed

| Leak | Fix | Effect by itself |
| --- | --- | --- |
| Each hop took 200 ms off a query's lifetime, but takes about 40 ms. A friend that requests every copy could count the hops between them, without the noise of holds. | Deduct 40 ms. | The lifetime guesser's passing links rose from 74% to 99%. |
| A source's hit delay was constant for a file, while real holds vary. Eight repeats showed that. | Fresh holds in the virtual hops. | Together with the calibration, precision on strong lines fell from 100% to 37%. |
| Those holds were a strong relay's, also at a weak source. | The first virtual hop uses the node's own hold. | With a wider table in the same change, exposed weak holders fell from 32% to 21%. |
| A route expired exactly 11 minutes after the query reached the source, on a second of its clock. That shows the distance without the virtual delay, and the phase of the node's tick. | Up to 30 s more, at random. | Found by reading; the probes are too coarse to measure it. |
| A source did not number the chunks that it skipped for a full queue. A friend that stops reading saw gaps in the counter behind a relay, and none from a source. | It numbers them. | Found by reading. |

## Wrong guesses

- The prior was expected to be about 1 in 5 on every link. On weak lines it is about 1 in 2, so half
  of those links miss the target against a friend that measures nothing.
- Marks on cells looked like the main leak of the congestion control. Queueing jitter and the rate
  tell the same, and removing the marks would not remove those.
- An observer that withholds also changes the flood. It is never a holder or a suspect here, after
  its missing hits first showed as a recall of 96.7%.
