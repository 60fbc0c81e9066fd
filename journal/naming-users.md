# Scoring an observer on naming the user

With entries, "is my neighbour the end?" passes trivially: a relay has no traffic of its own. The question that matters is
whether somebody who is not the entry can name the user. This replaces [the first benchmark](anonymity-benchmark.md).

## What was built

| Problem | Options | Choice |
| --- | --- | --- |
| About 60 nodes within two hops could be the user | One model over all of them, or two steps | Two steps: "is this neighbour the entry?", then "which of its friends?". The second trains on true cases only, which are few. A third model covers routes that return through the user's own relay. |
| "A posterior above 50%" needs calibrated odds | Correct the class weights by formula, or fit them | Isotonic regression on the out-of-fold scores. With the formula, the searcher's guesser claimed over 50% and was right in 24% of its guesses: it had memorized links by their delay. |
| `--compare` reused the first setting's priors | Recompute the flood's profile for each setting, or drop profiles | Dropped. Priors come from each run's own cases, since a relay can log without changing anything. |
| A probe for one holder costs a flood of 10,000 nodes | One flood a case, or many holders a flood | Every node within two hops of an observer, and a weighted sample of the rest, has a file with the observer's word. |
| Probes for the entry can always be improved | Keep improving them, or bound them | A row in which the entry is granted. |

## Wrong guesses

The figures for 10,000 nodes on this page are from holds with 30 ms of jitter. The threat model has those of the shipped ones.

- The first holder guesser found the entry in 97% of the cases with no error. Only true cases had been downloaded, so
  the presence of a rate was the label. Those features now reach only the choice among the candidates.
- A client's summaries pass no hold, and any friend can attach as a client. That looked like a way around the holds. It
  raises the entries found from 0.2% to 7% of the searches, and names nobody: the first relay of a flood looks like any
  relay that is ahead of the observer's other friends. For the same reason, removing the holds does not make this guesser
  win. The searcher's defence is the entry itself.
- Late delivery found 73% of the holders' entries on 300 nodes, and 3% on 10,000, where more distant holders answer through
  the same friend. One probe a friend is too few there, so the granted row is the figure to rely on.
- The entry was expected to be the hard step, and the choice among its friends a blind one in eight. But slots and timing
  name 0.01% of the sources, and the marks and the rate raise that to 0.41%: a weak line is its owner's name among eight
  friends.

## How short virtual hops can be

1,500 nodes, 3,000 fetches of 5 MB, one seed, with holds of 80 ms. The first weights apply at both ends, and the second at a
source. Pairs are downloader / source.

| Weights from 0 hops up | Query delay; round trip, ms | Entry found, % | Named, % | Links passing at a source, % | Median rate, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| 1, 2, 3, 3, 3 and 1, 2, 2 (kept) | 180; 50 | 47 / 42 | 0.01 / 0.48 | 99.0 | 4.88 |
| The same | 90; 50 | 46 / 58 | 0.01 / 0.64 | 98.8 | 5.18 |
| The same | 0; 50 | 44 / 89 | 0 / 0.75 | 98.6 | 5.35 |
| The same | 60; 25 | 52 / 68 | 0.01 / 0.75 | 98.6 | 5.40 |
| 1, 2, 2 and 1, 1 | 180; 50 | 70 / 58 | 0.01 / 0.63 | 98.8 | 5.48 |
| 1, 1 and none | 180; 50 | 74 / 84 | 0.03 / 0.80 | 98.4 | 5.79 |

Every shorter setting misses both targets at a source. A downloader needs almost none, so its hops were moved to the source
(1, 1 and 1, 2, 3, 3, 3, 3). Against a base of 5.03 Mbit/s on a later commit, that gave 5.13, and let friends find a
downloader's entry in 78% of the cases instead of 46%. It was not taken. On 10,000 nodes, no hops and no random holds give
5.95 against 4.45 Mbit/s, and name 1.16% of the sources against 0.41%.

## What a review of version 2 found

| Finding | Evidence | State |
| --- | --- | --- |
| The relay and the endpoint share an uplink, so a circuit through a friend's relay slows when that friend serves a file. | 83 of 100 holders flagged, and 2 of 50 others | Published. Only a fixed split of the line would remove it, and a weak holder's uplink is what limits the slowest fetches. |
| A friend of the entry that transfers a file itself picks the user by rate and by the delay of its answers. | 15% of holdings and 5% of fetches, with the entry granted | Published |
| A page with a quota of one shows whether two files have one holder. | 4 of 4 seeds | Fixed: a page sends each match with a probability. A larger least quota would have multiplied the hits for broad queries. |
| Varied page queries empty a holder's budget. One term in other slots of the target already counts as another query. | 4 to 6 of 30 episodes found | Fixed: pages take turns on the line. Normalizing the target would not have been enough, since other common words do as well. |
| A relay pads short hits, so a friend's empty ones grow from 420 to about 1,100 bytes. | A 2.6 Mbit/s entry offered that friend about a tenth of the queries. | A relay now pads only the hits of its clients. Any friend can be a client, so the gain was not measured again. |
| A weak relay with a client stays in the flood, and says so. | Read | Published |
| The announced uplink is a measurement, which may jump when the node's own upload first fills the line. | Read; the simulator has exact rates | Open |

The probes that broke version 1 were ported for a friend of the user and a friend of the entry, and find nothing. One first
failed for a wrong reason: its user searched 10 times a second where the scaled allowance of a client is 5.

## Version 3 in the evening

On 22,000 nodes, seed 1, four *Named* figures rose against those of version 2. The classifier and the late probe [changed](late-delivery.md#the-second-measurement) in between.

| Named, % | Version 2 | Version 3 | Both with the old guessers on 2,200 nodes, by seed |
| --- | --- | --- | --- |
| Source, all features | 0.95 | 1.2 | 0.58, 1.02, 0.93 against 0.64, 0.60, 0.66 |
| Downloader, entry granted | 9.7 | 15 | 2.6, 4.8 against 3.0, 4.8 |
| Holder, entry granted | 19 | 21 | 6.9, 6.4 against 6.0, 6.4 |
| Searcher, entry granted | 4.7 | 7.1 | |

The last row reads only the graph, so no protocol can have raised it: many candidates lie near a posterior of 50%. With equal guessers, version 3 is no worse on the
smaller network. The source's figure on 22,000 nodes was 1.35 with the old classifier, 84 guesses against 59, about two standard errors. No second seed of that size was run.
The stronger probe explains the holder's rise from 0.65 to 1.8% without the entry.

## Lists and group tickets

A directory's files share their virtual hops, so five circuits and a list should show no more than one circuit. Four directories draw four times, and an observer takes the
least. On 1,000 nodes, seed 1, right less wrong guesses of a source's entry are 33% with four directories, against 23% for one file. A downloader's are 27% against 24%.
With the hops removed from list pages alone, the guesser finds 98% of the sources' entries on 200 nodes.
