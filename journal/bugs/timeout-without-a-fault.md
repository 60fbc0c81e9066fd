# Circuits broke as `timeout` without a fault (one cause fixed)

**Found by** the checker, on [40,000 nodes of version 1](../measurements/version-1-figures.md#what-falls-short) and
[under replication](../waiting-downloads.md#the-reason-for-a-break).

**Symptom.** A few breaks had the reason `timeout`, although no link or node had failed.

**Attempt.** The small scenarios that had shown it in version 1 were run again, once each, in the simulator. `slow-hop` had 10,362 breaks,
all `congested`, and `overload` on 200 nodes had none. On real processes, two runs of `series` had no break at a downloader, and four of
`busy-relay` had no `timeout` before the relay was killed, although three were shedding circuits. Replication under overload and 40,000 nodes
were not run again.

**A possible cause.** Errors and keepalives are dropped after 2 s in a queue too. If all of one circuit's are lost for 13 s, its ends know
no better reason.

**One case.** Under 3,000 downloads, a simulated holder of 2 Mbit/s caused 17,000 timeouts in 2 minutes. It refused each circuit with a status and a `Close`, and those overflowed their
queue. A source now [refuses with an error](../full-line.md), and the same runs have no timeout. It is not known whether the first reports had this cause.

**Test.** `slow_holder_under_800_downloads_carries_75_percent_verified_bytes` allows no timeout.
