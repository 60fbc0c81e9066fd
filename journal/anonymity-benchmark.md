# Measuring what a friend learns

The first sections are about the benchmark of version 1. [Its successor](naming-users.md) scores an observer on naming the user, and has [the last section](#the-runs-for-release-030).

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

## The runs for release 0.3.0

A model that wrote none of the code checked the threat model, and repeated its figures on an overloaded machine. That left about 200 CPU-minutes, so most runs are on smaller networks.
The protocol is that of c8959d03, which holds every locator for more speed, or of ed617076 just before it. Of the later commits, by their subjects, only 3ffcd858 changes its behaviour, in the deferral of downloads.

### Where each figure came from

A commit is the one that published the figure. The run was shortly before it.

| Figure | Commit | Version | Now |
| --- | --- | --- | --- |
| The tests of a line, 10,000 and 22,000 nodes | acf85f38 | 2 | Replaced by 600 and 1,300 nodes |
| The end of a backlog | 59093c4b | 2 | Repeated. The column with pings before the transfer came from a temporary variant, and was not. |
| Pings on real processes | 59093c4b | 2 | Repeated |
| Switches of the entry | 59093c4b | 2 | Repeated, with the same four figures |
| Online times | c50ba785 | No protocol | Repeated, with the same figures |
| The cost of virtual hops and holds | c50ba785 | 2 | Repeated on 1,000 nodes: 5.02 against 6.15 Mbit/s |
| A depositing publisher, 10,000 nodes | acf85f38 | 2 | Not repeated |
| A granted entry names 12 to 15% of the holders, on 13 seeds | before 8010efae | 2 | Not repeated. The page now has three seeds of smaller networks. |
| Searchers, 10,000 and 22,000 nodes | 16913fb8, f5e81345 | 3 | Repeated |
| Searchers, circuits and holders, 1,000 nodes | 27d148c5, 5ce86a19 | 3 | Repeated |
| Circuits and holders, 10,000 nodes | 16913fb8, 07862c0a | 3 | Not repeated |
| Their evening, the depositor's, and collusion | f5e81345 | 3 | Not repeated, but for the searchers' collusion, which is the same |
| Altered slots, waiting downloads, directories, 36 late probes | 16913fb8, 7e88a215, 5f06659a, 7e88a215 | 3 | Not repeated |

### What was wrong

| The page said | Measured | Cause |
| --- | --- | --- |
| A friend of both the user and the entry names 1 holder in 5, and 1 downloader in 7. | 38 to 58% of the holders, and 16 to 30% of the downloaders in the evening | It quoted the mean over all friends, of which only about a quarter know the entry. The benchmark now scores those apart. |
| Strangers do not learn who you are. | In the evening, one who is the entry's friend names 2 to 16% of the users. | Their guesses were only in the collusion columns. |
| The tests of a line concern whoever serves a file. | [They flag a downloader too.](bugs/friend-confirms-a-download.md) | No experiment had one. |
| With deposits, no test flags publishers more than controls. | `shared-line` flags 129 of 360, against 100. | Seeds 1 to 3 gave 38 against 25 of 90, so nine more were run, all of which count. Version 2 has 129 against 96 on the same seeds, so it is no regression. The cause was not found. |
| Releases at fixed times do not show a publisher's hours. | Daily releases without a backlog name 87% after 14 days. | The model's table was only in the journal. |

### Against the published figures

Each should stay within the spread of its seeds. These are outside it, or had only one seed:

| Figure, % | Published | Now | Reading |
| --- | --- | --- | --- |
| Searchers named in the evening of 22,000 | 0.47 | 0.71 | Three guesses against two. Version 2 had one. |
| A holder's entry found by late delivery, 1,000 nodes | 40 to 55 | 48 to 59 | The mean rose from 49 to 52. |
| Holders named with the entry granted, 1,000 nodes | 8.6 to 11 | 9.6 to 12 | Slightly higher |
| Downloaders named with the entry granted, 1,000 nodes | 0.70 to 1.3 | 0 to 1.7 | 9 guesses in all |
| Serving publishers flagged by `shared-line` | 79 | 87 | The network's size: version 2 has 86 on 600 nodes. |
| The same by `file-pairs` | 49 | 66 | On 600 nodes and seeds 1 and 2, version 2 has 33 of 60 with 9 controls, and version 3 has 37 with 3. So this test may have become sharper. |
| The same by `full-downlink`, all online / evening | 67 / 59 | 73 / 67 | Within two standard errors |
| Depositing publishers flagged by `full-downlink` in the evening, and their controls | 15, 15 | 25, 14 | 1.6 standard errors apart, on two seeds |

No figure is shown to be worse because of the protocol. That is not proved for circuits and holders on 10,000 nodes or more.

### Every run

Each is `vesna-sim anonymity --experiment` with these arguments. A cell has the right guesses, the occasions, and the wrong guesses in brackets. The guessers with a subset of the features are left out.

| Arguments | Seed | Protocol | Guesser | Entry found | Named | By a mutual friend | By a stranger |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `circuits --nodes 1000` | 1 | c8959d03 | Downloader: all | 806 of 1697 (374) | 0 of 8471 (0) | 0 of 2325 (0) | 2 of 1398 (1) |
| `circuits --nodes 1000` | 1 | c8959d03 | Source: all | 897 of 1760 (451) | 49 of 8449 (0) | 48 of 2363 (0) | 5 of 1441 (0) |
| `circuits --nodes 1000 --undefended` | 1 | c8959d03 | Downloader: all | 1722 of 1722 (0) | 13 of 8471 (4) | 13 of 2325 (2) | 5 of 1411 (1) |
| `circuits --nodes 1000 --undefended` | 1 | c8959d03 | Source: all | 1755 of 1755 (0) | 124 of 8449 (13) | 106 of 2363 (8) | 13 of 1437 (2) |
| `circuits --nodes 1000` | 1 | ed617076 | Downloader: all | 725 of 1713 (283) | 0 of 8471 (0) |  |  |
| `circuits --nodes 1000` | 1 | ed617076 | Source: all | 900 of 1768 (447) | 48 of 8449 (2) |  |  |
| `circuits --nodes 1000` | 2 | c8959d03 | Downloader: all | 690 of 1782 (269) | 0 of 8522 (0) | 0 of 2423 (0) | 0 of 1447 (0) |
| `circuits --nodes 1000` | 2 | c8959d03 | Source: all | 959 of 1797 (545) | 28 of 8507 (2) | 28 of 2370 (0) | 5 of 1479 (0) |
| `circuits --nodes 1000` | 3 | c8959d03 | Downloader: all | 813 of 1720 (342) | 2 of 8453 (3) | 2 of 2210 (2) | 2 of 1399 (0) |
| `circuits --nodes 1000` | 3 | c8959d03 | Source: all | 952 of 1799 (469) | 53 of 8425 (8) | 49 of 2186 (4) | 5 of 1469 (0) |
| `depositors --nodes 2200 --evening` | 1 | c8959d03 | Depositor: entry granted |  | 8 of 233 (3) | 8 of 63 (2) | 4 of 165 (0) |
| `depositors --nodes 2200 --evening` | 2 | c8959d03 | Depositor: entry granted |  | 4 of 187 (2) | 4 of 53 (1) | 9 of 114 (2) |
| `depositors --nodes 2200 --evening` | 3 | c8959d03 | Depositor: entry granted |  | 8 of 202 (4) | 8 of 58 (3) | 24 of 153 (7) |
| `holders --nodes 1000` | 1 | c8959d03 | Holder: late delivery | 207 of 411 (81) | 0 of 439 (0) | 0 of 108 (0) | 0 of 303 (0) |
| `holders --nodes 1000` | 1 | c8959d03 | Holder: all | 171 of 411 (47) | 10 of 439 (3) | 10 of 108 (0) | 1 of 303 (0) |
| `holders --nodes 1000` | 1 | c8959d03 | Holder: entry granted |  | 54 of 439 (16) | 54 of 108 (7) | 2 of 303 (0) |
| `holders --nodes 1000` | 1 | c8959d03 | InducedDownloader: entry granted |  | 0 of 439 (2) | 0 of 108 (1) | 0 of 303 (0) |
| `holders --nodes 1000` | 2 | c8959d03 | Holder: late delivery | 269 of 454 (194) | 0 of 458 (0) | 0 of 119 (0) | 0 of 335 (0) |
| `holders --nodes 1000` | 2 | c8959d03 | Holder: all | 313 of 454 (244) | 8 of 458 (1) | 8 of 119 (0) | 0 of 335 (0) |
| `holders --nodes 1000` | 2 | c8959d03 | Holder: entry granted |  | 48 of 458 (6) | 48 of 119 (4) | 2 of 335 (0) |
| `holders --nodes 1000` | 2 | c8959d03 | InducedDownloader: entry granted |  | 8 of 458 (4) | 8 of 119 (4) | 0 of 335 (0) |
| `holders --nodes 1000` | 2 | ed617076 | Holder: late delivery | 269 of 454 (194) | 0 of 458 (0) |  |  |
| `holders --nodes 1000` | 2 | ed617076 | Holder: all | 313 of 454 (244) | 6 of 458 (1) |  |  |
| `holders --nodes 1000` | 2 | ed617076 | Holder: entry granted |  | 47 of 458 (9) |  |  |
| `holders --nodes 1000` | 2 | ed617076 | InducedDownloader: entry granted |  | 10 of 458 (6) |  |  |
| `holders --nodes 1000` | 3 | c8959d03 | Holder: late delivery | 196 of 412 (72) | 0 of 428 (0) | 0 of 107 (0) | 0 of 305 (0) |
| `holders --nodes 1000` | 3 | c8959d03 | Holder: all | 115 of 412 (11) | 5 of 428 (1) | 5 of 107 (1) | 0 of 305 (0) |
| `holders --nodes 1000` | 3 | c8959d03 | Holder: entry granted |  | 41 of 428 (7) | 41 of 107 (4) | 0 of 305 (0) |
| `holders --nodes 1000` | 3 | c8959d03 | InducedDownloader: entry granted |  | 1 of 428 (1) | 1 of 107 (1) | 0 of 305 (1) |
| `holders --nodes 2200 --evening` | 1 | c8959d03 | Holder: late delivery | 37 of 223 (19) | 0 of 233 (0) | 0 of 66 (0) | 0 of 157 (0) |
| `holders --nodes 2200 --evening` | 1 | c8959d03 | Holder: all | 21 of 223 (9) | 1 of 233 (0) | 1 of 66 (0) | 0 of 157 (0) |
| `holders --nodes 2200 --evening` | 1 | c8959d03 | Holder: entry granted |  | 38 of 233 (12) | 38 of 66 (9) | 8 of 157 (4) |
| `holders --nodes 2200 --evening` | 1 | c8959d03 | InducedDownloader: entry granted |  | 15 of 233 (5) | 15 of 66 (1) | 7 of 157 (3) |
| `holders --nodes 2200 --evening` | 2 | c8959d03 | Holder: late delivery | 12 of 164 (8) | 0 of 187 (0) | 0 of 53 (0) | 0 of 111 (0) |
| `holders --nodes 2200 --evening` | 2 | c8959d03 | Holder: all | 13 of 164 (5) | 2 of 187 (0) | 2 of 53 (0) | 0 of 111 (0) |
| `holders --nodes 2200 --evening` | 2 | c8959d03 | Holder: entry granted |  | 22 of 187 (5) | 22 of 53 (3) | 12 of 111 (1) |
| `holders --nodes 2200 --evening` | 2 | c8959d03 | InducedDownloader: entry granted |  | 16 of 187 (9) | 16 of 53 (4) | 10 of 111 (3) |
| `holders --nodes 2200 --evening` | 3 | c8959d03 | Holder: late delivery | 20 of 208 (6) | 0 of 202 (1) | 0 of 55 (1) | 0 of 153 (0) |
| `holders --nodes 2200 --evening` | 3 | c8959d03 | Holder: all | 3 of 208 (0) | 0 of 202 (0) | 0 of 55 (0) | 0 of 153 (0) |
| `holders --nodes 2200 --evening` | 3 | c8959d03 | Holder: entry granted |  | 22 of 202 (7) | 22 of 55 (4) | 24 of 153 (13) |
| `holders --nodes 2200 --evening` | 3 | c8959d03 | InducedDownloader: entry granted |  | 9 of 202 (6) | 9 of 55 (5) | 18 of 153 (9) |
| `searches` | 1 | c8959d03 | Searcher: all | 5 of 919 (0) | 0 of 938 (0) | 0 of 264 (0) | 0 of 655 (0) |
| `searches` | 1 | c8959d03 | Searcher: entry granted |  | 0 of 938 (0) | 0 of 264 (0) | 0 of 655 (0) |
| `searches --nodes 1000` | 1 | c8959d03 | Searcher: all | 25 of 803 (16) | 0 of 889 (0) | 0 of 195 (0) | 0 of 608 (0) |
| `searches --nodes 1000` | 1 | c8959d03 | Searcher: entry granted |  | 0 of 889 (0) | 0 of 195 (0) | 0 of 608 (0) |
| `searches --nodes 1000` | 2 | c8959d03 | Searcher: all | 278 of 988 (152) | 0 of 998 (0) | 0 of 252 (0) | 0 of 736 (0) |
| `searches --nodes 1000` | 2 | c8959d03 | Searcher: entry granted |  | 0 of 998 (0) | 0 of 252 (0) | 0 of 736 (0) |
| `searches --nodes 1000` | 3 | c8959d03 | Searcher: all | 178 of 859 (75) | 0 of 935 (0) | 0 of 261 (0) | 0 of 598 (0) |
| `searches --nodes 1000` | 3 | c8959d03 | Searcher: entry granted |  | 0 of 935 (0) | 0 of 261 (0) | 0 of 598 (0) |
| `searches --nodes 2200 --evening` | 1 | c8959d03 | Searcher: all | 6 of 390 (0) | 0 of 467 (0) | 0 of 113 (0) | 0 of 277 (0) |
| `searches --nodes 2200 --evening` | 1 | c8959d03 | Searcher: entry granted |  | 25 of 467 (13) | 25 of 113 (7) | 32 of 277 (12) |
| `searches --nodes 22000 --evening` | 1 | c8959d03 | Searcher: all | 9 of 422 (1) | 3 of 424 (0) | 3 of 132 (0) | 2 of 290 (0) |
| `searches --nodes 22000 --evening` | 1 | c8959d03 | Searcher: entry granted |  | 24 of 424 (2) | 24 of 132 (2) | 27 of 290 (4) |

The tests of a line give `seed: flagged users, flagged controls`. † is ed617076, and version 2 is 4fc8f42. `backlog` sums the two rows of the page.

| Arguments | Version | Flags |
| --- | --- | --- |
| `backlog --nodes 600`  | 3 | 1†: 3/30, 2/29; 2: 3/30, 4/30; 3: 0/30, 3/30 |
| `backlog --nodes 600` without padding | 3 | 1†: 23/30, 2/29; 2: 17/30, 4/30; 3: 20/30, 2/30 |
| `downloader-pings --nodes 150`  | 3 | 1: 4/8, 0/7 |
| `downloader-pings --nodes 600`  | 3 | 1: 6/30, 0/30; 2: 2/30, 1/30; 3: 5/30, 1/30 |
| `file-pairs --nodes 1300 --evening`  | 3 | 1: 7/29, 2/29; 2: 12/31, 1/30 |
| `file-pairs --nodes 1300 --evening` with deposits | 3 | 1: 3/29, 4/29; 2: 8/31, 8/30 |
| `file-pairs --nodes 600`  | 2 | 1: 15/30, 6/30; 2: 18/30, 3/30 |
| `file-pairs --nodes 600`  | 3 | 1†: 18/30, 1/30; 2: 19/30, 2/30; 3: 22/30, 1/30 |
| `file-pairs --nodes 600` with deposits | 3 | 1†: 9/30, 9/30; 2: 6/30, 5/30; 3: 5/30, 3/30 |
| `full-downlink --nodes 1300 --evening`  | 3 | 1: 17/29, 3/29; 2: 23/31, 2/30 |
| `full-downlink --nodes 1300 --evening` with deposits | 3 | 1: 6/29, 3/29; 2: 9/31, 5/30 |
| `full-downlink --nodes 600`  | 3 | 1†: 23/30, 2/30; 2: 20/30, 1/30; 3: 23/30, 2/30 |
| `full-downlink --nodes 600` with deposits | 3 | 1†: 3/30, 6/30; 2: 5/30, 3/30; 3: 0/30, 4/30 |
| `pings --nodes 1300 --evening`  | 3 | 1: 15/29, 0/29; 2: 21/31, 2/30 |
| `pings --nodes 1300 --evening` with deposits | 3 | 1: 1/29, 2/29; 2: 4/31, 4/30 |
| `pings --nodes 600`  | 3 | 1†: 24/30, 2/30; 2: 21/30, 1/30; 3: 23/30, 1/30 |
| `pings --nodes 600` with deposits | 3 | 1†: 1/30, 5/30; 2: 3/30, 1/30; 3: 1/30, 3/30 |
| `shared-line --nodes 1300 --evening`  | 3 | 1: 24/29, 8/29; 2: 24/31, 7/30; 3: 25/29, 11/29 |
| `shared-line --nodes 1300 --evening` with deposits | 3 | 1: 12/29, 7/29; 2: 12/31, 10/30; 3: 6/29, 12/29 |
| `shared-line --nodes 600`  | 2 | 1: 30/30, 6/30; 2: 25/30, 3/30; 3: 25/30, 4/30; 4: 21/30, 4/30; 5: 28/30, 9/30; 6: 24/30, 5/30; 7: 25/30, 6/30; 8: 27/30, 7/30; 9: 24/30, 8/30; 10: 26/30, 3/30; 11: 27/30, 8/30; 12: 26/30, 10/30 |
| `shared-line --nodes 600` with deposits | 2 | 1: 13/30, 9/30; 2: 12/30, 4/30; 3: 13/30, 5/30; 4: 10/30, 9/30; 5: 11/30, 10/30; 6: 10/30, 12/30; 7: 9/30, 5/30; 8: 7/30, 7/30; 9: 11/30, 9/30; 10: 12/30, 6/30; 11: 7/30, 8/30; 12: 14/30, 12/30 |
| `shared-line --nodes 600`  | 3 | 1: 28/30, 5/30; 2: 27/30, 4/30; 3: 25/30, 5/30; 4: 23/30, 5/30; 5: 30/30, 8/30; 6: 27/30, 5/30; 7: 24/30, 7/30; 8: 26/30, 6/30; 9: 25/30, 11/30; 10: 24/30, 3/30; 11: 28/30, 8/30; 12: 25/30, 11/30 |
| `shared-line --nodes 600` with deposits | 3 | 1: 14/30, 13/30; 2: 12/30, 7/30; 3: 12/30, 5/30; 4: 12/30, 10/30; 5: 9/30, 11/30; 6: 7/30, 9/30; 7: 10/30, 7/30; 8: 8/30, 7/30; 9: 12/30, 8/30; 10: 12/30, 6/30; 11: 8/30, 8/30; 12: 13/30, 9/30 |

`switches` ran on 10,000 nodes and on the evening of 22,000, and `online-times` with 200 trials. `bench/pings.py` ran on ed617076 with seven trials of one role at a time; the page has every run.

These gave no result. `pings`, `file-pairs`, `shared-line`, `holders` and `depositors` on 10,000 nodes were stopped for lack of memory or CPU, as were the halves with deposits of version 2's `file-pairs`.
A stray signal ended 14 runs. Those results are void, and the runs were started again with the same seeds.

On da4c025f, after the fixes of deferral and of page queries, `searches --nodes 1000` gave the same counts as on c8959d03 for seeds 1 to 3. So that workload probably does not reach those fixes.
