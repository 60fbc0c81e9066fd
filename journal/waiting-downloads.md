# Downloads that wait, and how often they search

## Problem

A locator costs every node one query. The first rules were frugal, and wrong for users: a new download never searched beside 300
waiting ones, 500 small files started at 4 a second, a new path went unused for up to 253 s, and a holder that was away for 45 s
failed the download for good.

## The interval

A fixed interval cannot serve both ends. At 60 s, one waiting download on each of 40,000 nodes would be 670 locators a second, more
than all searches, and a small network would still wait a minute for a path that exists. So the interval is 8 s plus the time waited,
multiplied by the share of the network's locator budget that is in use. The same 40,000 downloads then settle near 40 a second
(calculated), while a quiet network finds a new path within 15 s after an outage of 250 s (12 of 12 seeds).

The price is that on a quiet network, one locator is repeated about 1,000 times a day. That gives the entry's friends more samples
of where it starts.

## The node's budget

One bucket serves all downloads. A first locator costs 1 token and a repeated one 10, and repeats leave half of the bucket alone.
With 300 downloads waiting, a new one floods within 0.6 s.

## A dead entry, or a relay that restarts

Both look like `LinkDown` after 5 s. A download must leave the first within 15 s, and thousands must not flood for the second.
Waiting a jittered 8 to 24 s did only the latter. The rule is now one retry of the route after 1 to 2 s, and a locator if that fails.
A stalled circuit also sent only every 3 s, and so learned of the dead link up to 3 s late; it now sends every second once a
keepalive is missing. A download's own entry needs no retry, since the node knows that link's state.

## Many small files

500 files of 100 kB, from links, across 4 hops of 10 Mbit/s. Their cells need 55 s. Four seeds.

| Rule | Time | Broken circuits | Dropped cells |
| --- | --- | --- | --- |
| 4 locators a second | at least 109 s (calculated) | | |
| 40 a second | 79 to 83 s | 266 to 283 | 4,300 |
| **And at most 192 chunks of downloads younger than 4 s** | **64 to 67 s** | 0 | 130 to 410 |

Each circuit starts at the whole spare rate of its route, so hundreds at once overflowed the source's queue and were shed. A limit on
all of a node's circuits would fix that too, but would queue a new download for hours behind a series from one slow holder.

## The reason for a break

An error reaches only the end whose cell was refused. If the link recovered before the other end was refused too, that end reported a
timeout 13 s later. Both ends now keep a closed circuit for a few seconds and answer its cells with the reason.

Under replication some timeouts remained: 17 of 962 breaks at sources, on 60 overloaded nodes. A link that was shedding data also shed
the requests and `Close` cells of circuits whose data flowed the other way, while their sources' keepalives passed. A request now meets
only the threshold of the link that its data takes. That run then had none of 1,044 at sources, and 1 of 17 at downloaders.

## Two stranger's claims that decided too much

**A hit counted as a holder for 10 minutes.** Failed locators were counted only while a download had no route, and a broken route is
retried until it expires. So after its only holder had stopped, `get` waited for 11 minutes, and so did the rest of a collection.
Dropping the route sooner would cost the retries that carry a download through a relay's restart. Counting three locators beside
broken routes is slow for a series: repeats get 4 a second, so 300 files would need 150 s (calculated). The stall is now `not_found`
once no hit has followed a locator for 24 s. The route is still retried, and nothing changes on the wire. With a holder that was killed,
so that its link had to time out first, `get` ended after 35 s (one run). Up to 13 s of the silence before a break therefore count
toward the 24 s, which always leaves a locator 11 s for its hits. Busy and congested routes keep the full 24 s.

**One bad chunk failed a download** that waited for an absent holder, because "every copy is corrupt" was inferred from the copies
that had answered. Anyone can answer. The failure no longer exists; `get` still ends after 25 s without a usable source.
