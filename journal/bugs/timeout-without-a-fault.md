# Circuits broke as `timeout` without a fault (not reproduced)

**Found by** the checker, on [40,000 nodes of version 1](../measurements/version-1-figures.md#what-falls-short) and
[under replication](../waiting-downloads.md#the-reason-for-a-break).

**Symptom.** A few breaks had the reason `timeout`, although no link or node had failed.

**Attempt.** The small scenarios that had shown it in version 1 were run again, once each, in the simulator. `slow-hop` had 10,362 breaks,
all `congested`, and `overload` on 200 nodes had none. On real processes, two runs of `series` had no break at a downloader, and four of
`busy-relay` had no `timeout` before the relay was killed, although three were shedding circuits. Replication under overload and 40,000 nodes
were not run again.

**A possible cause.** Errors and keepalives are dropped after 2 s in a queue too. If all of one circuit's are lost for 13 s, its ends know
no better reason.

**Test.** None, since no case is known.
