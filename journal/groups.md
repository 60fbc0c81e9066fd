# One route for many files

## Problem

A ticket opened one file, so every file cost a flood of the whole network. A stress test counted 10,004 locators for a collection of 10,000 files from one
holder, at the node's limit of 40 a second. Two such users take the network's whole budget of locators. A mirror paces its starts by that budget and by the
searches, so at 150 searches a second it copied 0.53 files a second, whatever their size.

## What a ticket fixes

| Option | Result |
| --- | --- |
| The whole node | Any member could test each known hash against one library. |
| The top visible directory | `Music` is the whole library. |
| The directory's name | Two shares that both have a `1991` would be linked, and one may be signed and the other anonymous. |
| For a recording, its edition or shard if it has one | A file has several groups, so replies have no partition. The ticket of any recording would also show whether a mirror serves it. |
| **For a recording, its own directory in its own store. For an edition or a shard, its members in that store.** | Each hit has one group, which follows from its description. No flag is needed. |

So a file can be opened through several groups, but a hit for it always has the same one. A collection is searched for by its own hash.

- **Stores.** The library, the mirror's copies and each deposit never share a group. The user's own shards count with the library, since they list its files.
- **A fetched collection** opens only files in its own directory. Otherwise its author could list any hash, and test the library of whoever shares the list.
- **Deposits** have directory groups too. Without them, a ticket would show a custodian's friend whether a file is the custodian's own. The manifest had only the
  directory's name, so each entry now has a keyed hash of its path. A deposit from an earlier release has no such group until its first manifest.
- **Lists on disk.** A store of copies reads a list when a circuit first needs it, and keeps 4 MiB of members. The open names the list. The first design
  remembered the lists for which tickets were issued, but then a refusal would have shown that the holder had restarted.
- **The ticket** shrank from 64 to 28 bytes. One AES block without random bytes would repeat: a holder that issues 500 a second has 1,000 expiry values a second.

## What the downloader does

| Rule | Why |
| --- | --- |
| Only members of one collection or shard, or of one directory in one search, share a route. | An open shows the source which file is wanted. |
| The list's locator goes first. Members follow after 4 s, at a rate that grows by *e* each second. | Each member may have a holder of its own. Growth by elapsed time alone would have run on while the batch was queued. |
| Members wait for a route only while the batch has had a chunk in the last 10 s. | A forged hit for the list must not hold 10,000 downloads. |
| A member's own hit becomes a route only with its first chunk. | Forged hits displace no route. |
| One slow member searches for a faster holder, then another after 2 and 32 minutes. Each that doubles its rate earns two more searches. | The list is often only at a slow publisher, and its files at fast mirrors. |
| A route takes 4 long files, and up to 16, or 128 of one chunk. Congestion halves that, and it then grows by one chunk in each round trip. | With doubling throughout, 2,600 files of 30 kB from 1.2 Mbit/s had 1,591 breaks. |
| A long file that starts at the lowest rate, 0.13 Mbit/s, lets no further one start. | The others were only deferred, after their padded last chunks. On 256 kbit/s, 22 of 60 seeds received over 1.25 times their verified bytes, and now none. It slows the 60 files below from 35 to 41 s to 44 to 50 s, on nine seeds; a threshold of 0.26 Mbit/s gave 59 to 65 s. |
| A source renews a ticket at once if it has under 8 minutes left. | Circuits that end within 15 s got no renewal. |
| A mirror copies shard by shard. A start on a proven route is not paced below 240 searches a second, and a short copy counts by its chunks. | The pace exists for the floods. At the peak, nothing changes. |

## Measurements

Simulated on 12 nodes, in `tools/vesna-sim/tests/promises/batches.rs`. Before, each file took at least one locator.

| Workload | Locators | Time |
| --- | --- | --- |
| 10,000 files of 2 kB from one holder | 1 | 62 s; 250 s before, by the budget |
| 64 files of 1.5 MB from 1.2 Mbit/s | 3 | 766 s; the cells need 690 s |
| 400 files in four directories, and nobody offers the list | 5 | 12 s |
| 200 files, half of which the list's holder lacks | 101 | 18 to 19 s |
| 200 files whose list's holder sends wrong chunks | 203 | 19 to 21 s |
| 60 files of 2 MB, the list on 1 Mbit/s and the files on 50 too | 61 | 44 to 50 s; 1,000 s from the list's holder alone |
| 1,000 files, the holder away for 8 s; for 100 s | 3 to 4; about 1,250 | |
| A series of 100 from a search, whose hits expire midway | 3 | |

**The cost.** A collection whose members have no common holder starts about 9 s later, and one that nobody has is reported that much later. While a holder is away,
each member still searches, since it may have another. A restart forgets which downloads one search had found, so those then search one by one.

## What a member that lies, repeats or withholds gains

| Who | Gains |
| --- | --- |
| A ticket's holder | It tests any hash against one directory or list of one store, at one round trip each. So it can tell a holder of a whole series from a mirror that has one shard of it. Filling the holder's uplink showed that before, slowly. |
| The same, with a shard's ticket from its maintainer | Which listed files the maintainer's own library offers. |
| The same, by timing | Nothing about other files: the refusal leaves 50 ms after a time that is read before the lookup, and nothing is prefetched or counted for it. The first open of a list on disk is slower, which shows that nobody has used that list lately. |
| A source | Which members of a collection one user fetches. Their locators left together before. |
| A relay | That circuits with one ticket belong together. It saw as much from their times and links. |
| A forger of hits for a list | Delays each round by 5 s, once. It can also take the place of idle routes, and the members then search one by one. |
| A friend of the holder's entry | Loses: a series gives one draw of the virtual hops, and not one for each file. |

The anonymity benchmark has no directories, so it only draws each file's hops anew. On 1,000 nodes, the guessers with all inputs name, in %:

| User | Before version 3 | With short queries and groups |
| --- | --- | --- |
| Holder, three seeds | 8.0, 7.4, 9.8 | 9.6, 8.3, 10.3 |
| Source, two seeds | 0.30, 0.40 | 0.20, 0.31 |
| Downloader, two seeds | 0, 0 | 0.01, 0 |

The holders' figure is higher on each seed, by 0.5 to 1.6 points. One seed's standard error is 1.4. No guesser uses a ticket on other files.

## Mirrors and real nodes

At 150 searches a second, from a holder on 10 Mbit/s, a simulated mirror floods 2 locators for a shard. After its first copy, it takes 18 s for 1,000 files of 10 kB and
45 s for 20 of 3 MB; their cells need 15 and 49 s. A first version of that test let unanswered searches repeat. The rate then swung between 150 and 260 a second, the limit
on running copies swung with it, and the same copies took 26 and 82 s.

Real nodes on loopback needed 1 locator for a collection of 10,000 files from its publisher, and 1 for 200 files from a mirror or a custodian. The mirror needed 3 in all, and a directory at a custodian 4.
