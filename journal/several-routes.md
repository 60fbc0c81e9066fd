# Several routes per download, and crowds

## Problem

A route is as slow as its weakest relay. Figures are median / slowest 5% in Mbit/s, on the *large*
network of [congestion control](congestion-control.md), where differences below 0.2 / 0.05 are noise.

## What each mechanism gains

Each row switches one thing off.

| Setting | All fetches | One holder | Locators |
| --- | --- | --- | --- |
| Everything on | 6.19 / 1.09 | 3.54 / 0.42 | 1,304 |
| One circuit at a time (still replaced by better ones) | 4.82 / 0.93 | 3.32 / 0.51 | 1,588 |
| No extra floods | 6.37 / 0.68 | 2.87 / 0.30 | 0 |
| The same hold for every line (300 ms) | 4.55 / 0.91 | 2.56 / 0.38 | 1,727 |
| Hold of 200 to 400 ms instead of 150 to 700 | 5.67 / 1.03 | 3.37 / 0.47 | 1,402 |
| Not coupled | 6.20 / 1.13 | 3.42 / 0.41 | 1,350 |
| One circuit, no extra floods, no spare marks | 2.76 / 0.58 | 2.28 / 0.34 | 0 |

Three circuits did as well as six (6.15 / 1.14), with a quarter fewer drops. The limit is four.

**Coupling gains nothing at the peak**, against our expectation: half of the uplinks are idle, and the
bottleneck is usually a weak line that one download has to itself. At 2.5 times the downloads it
does: 3.88 / 0.77 against 3.88 / 0.63. Weights down to 1/32 instead of 1/8 made no difference.
Closing a circuit that brings under a tenth of the rate moved the slowest 5% with one holder from
0.35 to 0.53 in one run, but later runs with it gave 0.42, so that gain is uncertain.

## The budget for floods

A fixed rule ("below 4 Mbit/s, up to three times") sent 239 locators on 500 nodes, which is nothing
there and would be 127 a second on 40,000. Every node sees every locator, so each measures their
rate, and the speed that counts as slow falls to zero as that rate nears the budget. A small network
then floods generously and a large one only for its slowest downloads. Nearly four times the budget
bought 6.90 / 1.16 against 6.20 / 1.07.

A download stops after two floods that gain nothing, since its bottleneck is then an end's own line.

## What limits the slowest 5%

Almost all of them have one holder, on ADSL. 40% of fetches have one holder and 12% of lines are
ADSL, which is 4.8%. Such a holder has 0.8 to 2.6 Mbit/s, and gives up to half of that to searches.
No routing helps. Making a weak node hold its offers 700 ms longer while it has data queued cut its
search traffic from 0.44 to 0.37 Mbit/s on average, and did not move the slowest 5% on three seeds.

We did not build floods that avoid weak relays altogether. A circuit that still entered a weak node
would then almost surely be that node's own.

## Crowds

150 of 500 nodes fetch 25 MB from one 10 Mbit/s holder.

| The source serves | Crowd's median |
| --- | --- |
| Everyone at once | 0.04, and nobody finishes in 300 s |
| 3 circuits at a time | 1.28; 1.04 after later changes |
| 2 circuits at a time | 1.36 |
| 2 downloads at a time, only in a crowd | 0.79, since the first seven arrivals kept their circuits |
| The same, closing the newest circuits | 0.24 and 0.44 (two seeds), since circuits about to be refused took weight from the one that worked |
| The same, with weights by delivered rates, and searches every 16 s | 1.16 and 1.11 |
| 1 download at a time per 5 Mbit/s, more while capacity is spare | 1.42 and 1.61, but **0.00 on real nodes** |
| The oldest has priority by weight, and a later one stays if it is fast | 1.14 to 1.69 (four seeds) |
| **The same, with searches every 8 s** | **1.25 to 1.54** |

Serving a few creates new holders early. Counting circuits was a mistake that only real nodes
showed: one download's routes filled the slots, and a second download of a rare file got nothing for
45 s. Slots now count weights, and apply only from eight downloads of one file.

The simulator was lucky in whom it admitted first. By our reading of the real run, a download on a
slow route held the slot, and each fast one was closed as soon as it filled the uplink.

### With entries

The same crowd with protocol version 2 and no mirrors, on three seeds. Each new holder had to see eight downloads and two more for
each 5 Mbit/s before it gave any of them priority, so a fiber holder served a dozen at once.

| The source serves | Crowd's median |
| --- | --- |
| One download per 5 Mbit/s, in a crowd of eight or more | 1.13, 1.53, 1.32 |
| One per 20 or 100 Mbit/s (first seed only) | 1.13 and 1.20 |
| **From about four downloads on, each older one quarters the weight** | **1.36, 1.90, 1.87** |
| The same from the second download on | 1.35, 1.90, 1.82 |
| A prototype of that, with other details (first seed only) | 1.78 |
| That prototype, and downloaders with weak uplinks retry four times less often (first seed only) | 1.82, with a third fewer locators |

The last was not kept: the gain is within the noise, and the retry interval would show the downloader's line.

On real processes, one run of 120 s with that rule completed only 18% of the crowd. In the simulator the result depends on the first
downloaders: a weak one adds a whole slow generation. So a request now tells the source one bit, whether the downloader's uplink has
25 Mbit/s, and those downloads precede the others. The source learns that bit about every downloader.

| Order | Crowd's median on five seeds |
| --- | --- |
| Oldest first | 1.36, 1.90, 1.87, 2.10, 1.54 |
| **Fast uplinks first** | **2.17, 2.13, 1.91, 2.17, 2.37** |

The target of 3 is missed. The first copy takes 26 s, and the holders then double about every 15 s, because a new holder can serve
only the whole file. Six doublings cannot fit into the remaining 40 s. Serving parts of unfinished downloads would pipeline them, and
was not built: it needs reads from partial files, and it shows more exactly when a node is downloading. Mirrors that copy a file in demand
do not help this crowd (1.49, 1.80, 1.35): their copies have the lowest weight, and compete with 150 users for the same few holders.

## Which download gets the next locator

Within a priority, the oldest download got the budget first. On three real nodes, a download requested after a batch of 5,000 without a
holder had not started after 120 s, since the batch's first locators take 125 s at 40 a second. Repeats, at 4 a second, were worse: of 250
waiting downloads, the same 37 took all of them for 90 s, so the others could never find a holder that returned.

Newest first would only starve the other end. The order is now the time since a download's last locator, divided by the time since its
start or last chunk. A first locator of the newest request precedes all others, a batch keeps its order, and all 250 repeat within 90 s
(`cargo test -p vesna-proto tests::locators`).
