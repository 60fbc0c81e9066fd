# A catalog's shards on one route

## The problem

A mirror fetched 4.6 to 8 shards a second, so the archive's 65,000 took 2 to 4 hours. Their 720 MB need one minute at 100 Mbit/s.
Each shard needed a flood. At most 16 such copies run, each for about 2 s. A higher limit would not help much: the interval between starts grows with
the network's locators, and one mirror alone settles at about 11 a second (calculated).

| Option | Result |
| --- | --- |
| More running copies | Not built, for that reason. |
| An edition's ticket opens the shards that its store has | Rejected. Any member could list a partial mirror's shards, and so recognize it for months. A source would learn the same of its downloader. |
| **It opens them only in a store that has all, and only a mirror that selects all uses it** | Chosen. The wire format is unchanged. |

## Measurements

`bench/mirror.py BINARY --listed N --stored 100 --listed-size 43000000`, with development builds on loopback and tmpfs. Each figure is one run, at a load
average of 70 to 400 on 32 cores. A time includes about 10 s for the link and the edition, and the wait for the review that counts the files.

| Change | 1,000 shards | 10,000 shards and about 1,000 index nodes |
| --- | --- | --- |
| Before | 177 s | Not run |
| Shards on the edition's route | 27 s | 177 s. The shards' files were written within 22 s, and the nodes then took 90 s. |
| Index nodes too | Not run | 103 s |
| At most 256 at a time | Not run | 53 s |
| At most 128 at a time, which is shipped | Not run | 134 s. The files were written at 125 a second, so the archive's 76,000 need 10 minutes (extrapolated). |

The first version ran up to 2,048 shards at once, and failed the test that limits one turn of the event loop to 1,000 lookups. So did 256.

**The line is still not the limit.** A route takes 128 circuits, each open costs a round trip through the virtual hops, and the policy starts copies only
every 250 ms and not during a review. Several shards on one circuit would need a new request. Without an online holder of every shard, nothing has changed.
A store's answer is cached for the edition, so one that has completed its shards since may go on refusing until the next edition or a restart.

## What a member gains

| Who | Gains |
| --- | --- |
| A ticket's holder | Whether this holder of the catalog has every shard. A shard that no online mirror has showed the maintainer's online times before, and so did the files that its shard's ticket opens. Every refusal is the same. |
| A source | That its downloader mirrors the whole catalog |
| A forger of hits for the edition | A delay of 5 s, and 6 refused opens for each route, as with a collection |

The anonymity benchmark has no catalogs, and was not run.
