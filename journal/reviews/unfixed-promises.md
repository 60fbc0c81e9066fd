# Review of the promises that were said to have no affordable fix

A study argued that six defects cannot be fixed at a tolerable cost. A model that did not write it tried to refute each argument. *Reasoned* means that nothing was run.

| The claim | Verdict |
| --- | --- |
| No scheduler hides a download or an upload from a friend that tests the line. | It stands, but its experiment proves less. |
| Online times name a sole holder unless a copy is always online. | It stands. |
| With the entry known, the graph bounds what a user can hide among. | It stands for strangers. |
| Hits that are lost at a crashed relay are not worth saving. | It stands. A relay that is short of CPU was not examined. |
| A holder on 7 Mbit/s can answer one flooder. | **Refuted, and fixed.** |
| The simulator has shown 99% recall beside a flooder of 1,200 searches a second. | **Refuted.** |

## The line

The argument: a friend can fill the queue in the provider's equipment, so any reply that crosses the line shows the delay to the other end. The experiment `downloader-full-downlink`, now in the benchmark,
flagged 44 of 50 downloads of 0.3 Mbit/s without fiber, and none of 56 controls. On another seed and 300 nodes, we got 8 of 8 and none of 8.

The study missed one defence. An endpoint could react at a fixed time after its entry *sent* a cell, which absorbs any delay below that time. The experiment only adds a buffer's delay, so it would flag nobody.
But a friend with a faster line than the user's can also cause loss for many seconds, and no fixed time absorbs that. Each round trip would also grow by the buffer, and pings would be unaffected. So the conclusion
holds for ADSL and mobile lines, by loss and not by delay. On fiber it depends on the friend's uplink. This is reasoned, and was not built.

Its other options were a cap (pings still flag 4 of 14), padding (324 GB a month for each Mbit/s), and an entry that fetches first. Only the last works, and it ends playback during a download.

## Online times

Each hit excludes the friends that are offline then. We tried two ways around that, both reasoned:

- A holder answers only while certain friends are online too. It would have to choose the *observer's* friends, whom it does not know. And each chosen friend could confirm it at once, by going offline.
- A holder answers in only a part of its online time. That takes proportionally longer, and loses as much availability.

## The graph

A user is one of its entry's online friends, with a median of four in the evening. Only a further hop enlarges that set, and both [a stem](../stem.md) and [tunnels](../tunnels.md) have failed. Hiding the entry
instead [cannot work](../last-copy.md). The argument does not cover the worse figure, that a mutual friend names half of the holders. That comes from the line.

## A relay's crash

The study counted the hits that reach a relay again after its crash: 249 of 387 after 0.2 s, and none after 3 s. It priced only a longer route. A cheaper design stores the salt and the slots, and passes hits without the
filter's checksum for 3 s after a start. But it would misroute an altered hit, which the brief forbids, and the service unit restarts after 5 s, so it would save none.

The study dismissed a relay that is short of CPU in one sentence, since its error is explicit. That explains the break, and does not show that it is needed. It stays a known issue.

## A flooder

- The aimed flood matched one file with each query. With eight, it [halved the recall of a holder on 50 Mbit/s](../bugs/flood-of-several-matches-silences-a-fast-holder.md), and a reserve in the holder's budget restores it.
  For 1 Mbit/s we reproduced its figure, with 19 and 24%, and found no scheduler either.
- Its runs "at the full 1,200" [flooded about 750 queries a second](../bugs/flooder-preset-was-too-weak.md).

## Unverified entries

The study proposed that no friend be an entry before the user says so. The manual's three steps would still work, since the third asks. But the manual also promises that the first two friends are entries, and a program
that only invites and accepts through the API would then find nothing. That is a change of the product, and was not built. An unverified entry is already unused while a verified one is online.

## Other limits of one member

| Limit | Result |
| --- | --- |
| A recorded dial that was blocked gets one reply. | No rule can refuse it (reasoned). A censor can send it at once from another address, and the node then gets the same bytes at the same time as from a friend behind a NAT. A window of time would only refuse slower censors, and lock out a friend whose clock has stepped. |
| Two sources learn that they have one downloader. | [Without deferral they learn it too.](../load-signals.md) |
| [A false observed address](../bugs/false-observed-address.md); [a false name in an added link](../bugs/added-link-lists-false-name-first.md) | Each has two inputs that are equal and need different answers. We found no gap in either argument. |
