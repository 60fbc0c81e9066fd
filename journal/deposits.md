# Who serves

## The problem

A friend can confirm that a node serves a given file without seeing any of its messages. It pings the node while an accomplice
downloads the file in bursts, or fills the node's downlink and times the file's hits. The second queue is in the provider's equipment,
where no scheduler of ours has a say. In the simulator (two seeds of 600 nodes), pings flagged 38 of 60 publishers against 1 of 60
controls, and the full downlink 40 against 5.

## Listeners

A completed download was offered by hash for 20 to 60 minutes, so every listener was open to those tests for that long.
`share_downloads` is now off, and a configuration of version 1 is migrated, since its `true` was the default and not a choice.

The price is the crowd: with nobody sharing, a recording that much of a network of 200 nodes fetches at once fell from 3.8 / 2.9 to
1.8 / 0.19 Mbit/s (median / slowest 5%). So a mirror, which serves strangers anyway, is asked whether to share its downloads too.
