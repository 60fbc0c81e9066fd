# Hiding the origin of a flood

A friend that forwards nothing is offered every query by all its friends. When its neighbour is the
searcher, that offer leads the others by a hop or more. With random holds alone, 71% of links met
the target against such a friend. All anonymity figures here are from 1,000 nodes. Speeds are from
2,000 nodes on mixed lines with 0.2 downloads per node, 30 searches a second and one seed.

## A guard: commit b067a2d

Each node has one stable *guard*: the friend that announces the best class of uplink, with ties
broken by link number.

- An own query goes to the guard alone, which is a stem of one hop. The node relays the returning
  flood like any other. If none returns in 2.5 s, as in a line of nodes, it floods by itself.
- A node with a match asks its guard for a second copy of the query, and answers along that one.
  After 1.4 s it answers the first copy instead.

A first version offered the own query to the other friends 0.4 s later. Weak lines kept a prior of
21% on those links, and their rate gave them away. Relaying the returned copy left 7 of 3,346
circuits with a downloader on another link, and 1 with a source.

| Links passing, % | No guard | Guard | Guard, on the other links |
| --- | --- | --- | --- |
| Searcher, all together | 71 | 71 | 98 to 100 |
| Downloader, all together | 16 | 78 | 87 to 88 |
| Source, one circuit | 1 | 88 | 99 to 100 |
| Source, repeats and series with a log | 0 | 88 | 100 |

One link in nine is a guard's, and the guard can tell: its precision is 98% or more. A friend that
has or claims a fast line is the guard of 28% of its friends, which is why the searcher's row does
not move. The downloader's other links probably fail where a guard withholds.

The guard needs few virtual hops, which pays for its two real ones:

| Design | Hops per circuit | Fetch rate, median / p5, Mbit/s | Search, median / p95, s |
| --- | --- | --- | --- |
| No guard, 6.9 + 10.9 virtual hops | 5.2 | 7.35 / 1.16 | 3.16 / 4.17 |
| No guard, 3.1 + 3.1 | 5.1 | 9.23 / 1.33 | 1.51 / 2.28 |
| Guard at both ends, 3.1 + 3.1 | 7.1 | 8.16 / 1.29 | 1.94 / 2.81 |
| The same without virtual hops | 7.2 | 9.05 / 0.83 | 1.46 / 2.06 |
| The same, 3.1 + 3.1, any friend from 8 Mbit/s up | 7.2 | 4.62 / 0.72 | 2.08 / 2.92 |
| Guard at the searcher only | 6.1 | 8.82 / 1.19 | 1.61 / 2.37 |
| The same, any friend | 6.2 | 3.83 / 0.40 | 1.76 / 2.61 |

On slow lines the median was 1.77 Mbit/s against 1.78, and recall at 400 searches a second was
92.3% against 93.9%.

It is the only design found that comes near the target for downloaders and sources, and it is not
the default:

- The source's half breaks an invariant: a node with a match no longer requests and forwards like
  one without, toward its guard. Taking the guard's copy of every query would keep the invariant,
  and add an estimated 0.7 Mbit/s of search traffic per node to a budget of 1.3.
- A friend makes itself eligible by an unverified claim. Ignoring the claims costs more than half of
  the fetch rate, as the last row shows.
- The guard is certain. Passing on others' stems, as Dandelion does, was not built: stems would lead
  only to strong nodes, so the weaker half would still have none but their own.

A guard that the user picks from trusted friends would answer the last two.

## Even holds for own queries

The default keeps the flood and changes only the origin's holds. If they are long and even, the
flood spreads from the first few friends and reaches the others about when their own offer does.

| Hold of an own query | Precision, weak / strong, % | Links passing, % | Search latency, s |
| --- | --- | --- | --- |
| As a relay's | 31 / 23 | 71 | 4.10 |
| Uniform to 0.9 s | 30 / 13 | 85 | 4.26 |
| Uniform to 1.5 s (chosen) | 20 / 6 | 90 | 4.38 |
| To 1.5 s, with a rising density | 25 / 4 | 91 | 4.68 |

It costs 6% of the median fetch rate (8.02 to 7.52 Mbit/s), 0.3 s of search and 0.4 hops, because
the first hop is chosen more by chance. It does nothing for the downloader or the source.

## The holds of relays

A mean hold of 4 s divided by the uplink in Mbit/s is clamped to a range. A wider range steers
routes through strong relays, and so leaves weak nodes less cover. With 267 links, the share that
passes has a standard error of 2 points. The fetch rates are from 4,000 nodes, before the changes
above.

| Range, ms | Searcher: links passing, % | Source's prior on weak lines, % | Fetch rate, median / p5, Mbit/s |
| --- | --- | --- | --- |
| 200 to 400 | 90 | 39 | 5.67 / 1.03 |
| 150 to 700 | 93 | 43 | 6.19 / 1.09 |
| 80 to 700 (chosen) | 88, and 92 at 10,000 nodes | 47 | 6.86 / 1.12 |
| 80 to 1,200 | 90 | 48 | not measured |

No range gives weak nodes enough cover, since their own line's delay keeps them off most routes.
From 150 to 80 ms, the links that pass against all features of a circuit went from 14% to 12% for
the downloader and from 15% to 21% for the source. The exposed share of weak sources rose from 34%
to 57%.

## Own offers on a line that sheds

A saturated weak line sheds most offers, and so lost some of its own searches whole. Exempting own
offers fixed that, and made them the only early ones.

| Own offers that are never shed | Links passing, 1,000 nodes: weak / all, % | 10,000 nodes: weak / all, % |
| --- | --- | --- |
| None | 77 / 88 | 80 / 92 |
| All | 54 / 84 | not measured |
| All, but only from an age of 1.35 s | 58 / 81 | 70 / 87 |
| The two with the shortest holds (chosen) | not measured | 75 / 91 |

The deadline was a wrong guess: it starts the flood on all links at once, which is the best case for
the friend. With two forced offers, a friend gets too few of them to catch half of the searches.

Letting a busy weak node offer last changed the passing links by 3 points at most. It raised the
exposed share of weak sources from 56% to 76%, and the slowest 5% of fetches from 0.69 to
0.81 Mbit/s.
