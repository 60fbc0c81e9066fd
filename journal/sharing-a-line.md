# Who gets a full line

Three rules divided a full line badly: among a crowd, between a node's relay and its endpoint, and among one user's downloads.
Figures are simulated, as median / slowest 5% in Mbit/s. [*Quiet* scenarios and *paired* gains](measurements/fetch-bottlenecks.md#method) are described with the bottlenecks.

## A crowd of listeners

In `bench-news`, 120 users fetch one file from one holder, and none of them shares downloads. The source served the oldest, and refused the
others. That order exists to create new holders early, which listeners never become. So most got nothing, and retried: 6,742 breaks in 50 s.

Now only a downloader that will share the file lowers the weight of others. The rest share equally, as many as get 0.2 Mbit/s, which is enough to listen.

| Quiet `bench-news`, seed 1 | The crowd | Breaks |
| --- | --- | --- |
| The oldest first | 0 / 0 | 1,795 |
| **Equal shares** | **0.25 / 0.19** | 10 |

Both orders send the same bytes. One at a time finishes the average listener in half the time, so equal shares win only because a recording
can now be played while it arrives, and because the benchmark ends before the last would be served. A downloader that shares on less than
25 Mbit/s does not declare that, and no longer precedes listeners by its age.

## The relay and the endpoint

On seed 3 the crowd got 0.13 / 0.11, against a roofline of 0.36. Half of the holder's uplink carried its *relay's* cells: many routes led from
the holder to its entry, and back through the holder's relay. That relay saw only its own traffic, so it announced spare capacity and held no
query. And the endpoint's 120 circuits, all on one link, weighed as 4, like any friend's.

| Each row adds a change | The crowd, seed 3 | Slow lines, paired, seeds 1 and 2 | The evening, paired, seed 1 |
| --- | --- | --- | --- |
| None, on the [corrected simulator](measurements/fetch-bottlenecks.md#the-simulator-against-real-processes) | 0.21 / 0.16 | 1.13 / 0.24 | 4.03 / 0.11 |
| While its cells have waited for 64 ms, the relay counts the endpoint's as its own load | 0.24 / 0.17 | +2.2% | |
| **The endpoint's circuits weigh as up to 32** | **0.35 / 0.24** | +2.7% | +6.9% |

The first did little alone, since the relay outweighed the endpoint and so seldom waited. On seeds that we had not tuned on, both together gave
+0.2, +5.7 and +6.3% on slow lines, +5.3% in the evening, and a crowd of 0.34 / 0.22 for 0.28 / 0.18. They do nothing for the slowest tenth
outside a crowd: over five seeds of slow lines it had 0.284 before and 0.281 after, and the slowest 5% of seed 2 fell from 0.30 to 0.24.

We had left the endpoint's own marks alone, and only the whole scenario showed why they matter. Its hits promised the share of the line that the
relay was using. Every further search for the news brought a download another such hit, on which it opened a circuit that the source then shed.
That also fits the earlier reports of 60 to 98 breaks for a popular file. So the rule now applies to both parts, and to every lane.

| `bench-news`, seed 3, with its searches | The crowd | Breaks |
| --- | --- | --- |
| Only the relay counts the other part | 0.19 / 0.06 | 17,379 |
| **Both do** | **0.33 / 0.27** | 0 |

| Rejected | Why |
| --- | --- |
| The relay always counts the endpoint's traffic | A friend could then read uploads in its marks without filling the line. |
| An entry asks its clients' relays last, or they offer to it last | The delay would show who is whose client. |
| No limit on the endpoint's weight | One stranger with 1,000 circuits would stop a holder's relay. |

**What a friend learns.** While the line is full and carries relayed data, the relay's status and holds show the load of the node's uploads. A
friend with a circuit through that relay already saw it in the delay marks, which have the same threshold. While the
endpoint's data waits, its hits show the relay's load, as its data cells' delay does. A listener sends no data, so
nothing changes for it. A stranger with many circuits can now take 32 shares of a holder's uplink from its relay, not 4.

The anonymity benchmark, on 1,000 nodes and one seed, shows no change beyond the spread of its seeds:

| Experiment | Change | Before | After |
| --- | --- | --- | --- |
| `shared-line`: publishers flagged; controls | The relay counts the endpoint, which weighs more | 42 of 50; 17 | 42 of 50; 19 |
| `circuits`: sources named; downloaders | The same | 0.53%; 0 | 0.44%; 0.01% |
| `holders`: named, where six other runs have 7.2 to 9.8% | The endpoint counts the relay | 9.6% | 10.0% |

**A starved link.** The two parts were balanced only on the uplink. Where a friend's downlink was the limit, the endpoint took all of that
link, and relayed cells got nothing. So a downloader that was also its holder's entry received 0 bytes in 60 s, beside three that got 2.4 MB.
Each link now has its own balance, and all four get 1.3 to 1.6 MB (`own_cells_do_not_starve_relayed_ones_on_a_slow_link`). On real processes,
where it was found, that downloader now has 1.7 MB when the others have 2.1. The corrected simulator alone also ends the starvation, so that test is a weak guard.

## One user's downloads in overload

24 downloads of 2 MB, each from its own holder, through one entry of 2 Mbit/s. Seconds until completion, on three seeds:

| | The first | Mean | The last |
| --- | --- | --- | --- |
| Equal shares | 197 to 219 | 230 to 233 | 241 |
| **Four slow ones run, and the others request one chunk in 15 s** | **60 to 68** | **154 to 157** | 241 |

| Rejected | Why |
| --- | --- |
| Lower weights for newer downloads | Below about one chunk a second, a low weight means that every cell expires in the queue. |
| A lower limit on circuits | A closed download has no byte until its turn, against `NoStall`, and shows nothing about its route. A deferred one gets a mark with each chunk. |
| A limit from the entry's announced rate | The entry's line is shared, and the bottleneck is as often a holder. |
| One at a time | A pause would leave the line idle, and slow holders that share nothing would be served in series. |

A user with more than four downloads from different slow holders now finishes later. About one fetch in ten is that slow on slow lines.

Two things broke. Turns for queued downloads took 40% of the line, since they had been a fifth of the circuits and were now half, so at most
three run beside deferred ones. And a batch took a member's return from deferral for a faster holder, and flooded 75 locators in place of 2.

**What a liar gains.** A source of two downloads can learn that they have one downloader, by slowing them until one is deferred. It cannot
defer a download that is fast.

## Downloads that only wait

Every timeout scanned all downloads, and every 250 ms polled those that waited. Now at most 192 of each batch are polled, and 192 that are
next for a locator; the others are polled together, at 5,000 a second. Polling each at a time that follows from its rank would need no
full pass, but loses the order of the locators, which changes as they wait.

The first version rebuilt a tree of all downloads at each review, and sorted a copy of their keys. With it, 20,000 exceeded the bound of 30 MB in CI.
A review now moves only the downloads that change sides, and the peak is 27.4 MB. The times below precede that change.

The list of requests had two more scans, for each download's status and for a local copy. Beyond 2,000 downloads, those of idle ones are now up to ten times rarer.

| `bench/downloads.py --size 2000`, `release` build, a loaded machine | CPU seconds for 2,000 | For 20,000 | Ratio |
| --- | --- | --- | --- |
| 4fc8f42, by an earlier script | 4.7 | 126 | 27 |
| Parked downloads; one run each | 5.9 | 97.6 | 16.5 |
| **And rarer checks;** four runs of 2,000 | 6.3 to 7.1 | 92.5 | **13.6** |

**The target of 12 is missed.** The second change saved 5%; the rest of its ratio is the noise of the short runs. Files that share no batch need one
locator each, so 20,000 take 500 s, and what remains is a constant share of a core for that time. Reviews cannot be rarer than 4 s, or a download would report a missing holder
before its locators have left.

## A locator that came too early

A slow download flooded a locator at its first chunk, while the slower holders' hits for the search were still on their way. Second routes to the
quickest holders then took the eight circuits, and three of eight holders stayed unused, on 2 of 24 seeds. It now waits for 2 s, and all 24 pass
`download_adds_up_the_rates_of_eight_holders`.
