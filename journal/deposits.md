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

## Publishers: what was tried

Flags are publishers / controls, in the simulator. Rates are median / slowest 5% at the peak, in Mbit/s.

| Defence | Pings, of 60 / 60 | Full downlink, of 60 / 60 | Rate |
| --- | --- | --- | --- |
| None | 38 / 1 | 40 / 5 | 12.9 / 2.1 |
| Fixed halves of the uplink for the relay and the endpoint | 32 / 0 | 39 / 4 | 7.2 / 0.65 |
| The endpoint's half also padded (modelled, so the pings are at chance by construction) | 1 / 1 | 40 / 3 | 9.8 / 0.35 |
| An entry serves the files | 2 / 3 | 7 / 8 | 14.8 / 4.9 |

Two more were rejected by argument. A publisher that uploads to anonymous mirrors and then goes silent uploads to the observer, which is
its test. One that serves again when copies fail does so whenever the observer claims that they have. That is also why nothing falls
back when a custodian is gone. There is one custodian, because 562 of 1,000 nodes are the only common friend of their two entries.

## The protocol

- **The whole library or nothing.** A choice for each share would put a third state into every decision of the library. One flag in front
  of it cannot be got wrong, and a node that serves any file of its own can be found by that file.
- **Its own thread.** A file counts only after a flush. Outside the event loop, the storage can block and each request has one response.
  Only chunks overlap, so a file costs three round trips: 17 tiny files a second on loopback, and about 200 MB in 10 s for a large one.
- **One store for each deposit.** With a shared one, a friend would learn from a skipped transfer what another has deposited, and could
  rename it.
- **Absence does not withdraw.** Making the deposit equal to the library is the obvious rule, and with it an unplugged disk or a restored
  backup deletes what may be the only copy. Keeping everything was wrong too: a memo that its owner had deleted would have appeared on
  Monday. So such a file is kept and withheld.
- **Serials instead of tombstones.** A custodian's old disk brings withdrawn files back, and a publisher's old disk does not know newer
  ones. A list of withdrawn hashes tells them apart, but is evidence on a seized machine. The highest serial issued does the same.
- **No lease.** A deposit that had to be renewed would end some months after its publisher's arrest.

## Release times

`vesna-sim online-times --users 2000` grants the observer the custodian and the online times of its nine friends. The publisher is
named in this share of 300 trials, at about one / five files a day:

| All deposited files are released | After 5 days | 14 days | 28 days |
| --- | --- | --- | --- |
| On arrival | 91% / 100% | 100% / 100% | 100% / 100% |
| Daily | 33% / 85% | 89% / 100% | 100% / 100% |
| Weekly | 0% / 0% | 2% / 7% | 12% / 53% |

The last row leaks only through the sizes of the batches, hence the constant number. It helps only while files are waiting, and so a daily
time is safe only for a publisher that deposits ahead.

## The pace

The first pace was a quarter of the whole uplink. In the shared-line test (two seeds of 1,500 nodes), it flagged 45 of 66 depositing
publishers on fiber against 24 of 64 controls. The likely cause is that such a node relays its custodian's upload on three quarters of a line.
Random controls had obscured that, since a custodian's friends are flagged more often anyway: the controls are now its other clients. With a
quarter of what the relay leaves, it is 37 of 66 against 31 of 64. Other changes landed between those runs, and moved the controls too.

## Padding

`--experiment backlog` pings a friend before and after its backlog is released, on 1,500 idle nodes.

| Response | Publishers flagged | Controls flagged |
| --- | --- | --- |
| Packet delay, without fiber | 28 of 44 | 1 of 42 |
| Packet delay, on fiber | 9 of 31 | 1 of 33 |
| Earlier answers, on fiber: a node that carries chunks reads its socket more often | 26 of 31 | 7 of 33 |

So a transfer shows, and its end coincided with a backlog's release. Padding now continues it for a random time. On 600 nodes, summed
over seeds 1 to 3, as publishers / controls:

| Response | Of | Before padding | With padding | With padding, against windows before the start |
| --- | --- | --- | --- | --- |
| Packet delay, without fiber | 50 / 56 | 31 / 0 | 0 / 1 | 33 / 0 |
| Packet delay, on fiber | 40 / 33 | 12 / 1 | 0 / 2 | 13 / 0 |
| Earlier answers, on fiber | 40 / 33 | 30 / 8 | 4 / 7 | 19 / 1 |

The last column is from a temporary variant of the experiment, with 34 controls on fiber. It shows the limit: **an observer that pinged
before the transfer still finds the stream as often as it found the end.** It learns that its friend streamed for some hours around the
release, and no longer that the stream ended in the same seconds. For a backlog of one recording, the start is nearly as telling.

- **Exponential, with a mean of 2 hours and a limit of 12.** The end then falls within a minute of the release in 0.8% of the transfers.
  The distribution is memoryless, so the ledger stores one flag and no time, and a restart draws again. The mean is a judgment: it costs
  0.4 GB on ADSL and 12 GB on a 50 Mbit/s uplink, by calculation, and a publisher that deposits daily pays it daily.
- **Only time online counts.** An interrupted transfer resumes at the next connection, so padding does too.
- **It also fills the gaps between files,** and every chunk message has the length of the longest, which adds about 2% to a recording. Padding only
  after the last file would raise the rate at the release of many small files. A file waits for at most one message's share of the rate.
- **It has its own reply,** of the same length, so that no request waits for its window to drain. It reads and writes no disk, so a
  transfer that a slow disk limits still gets faster at its end. That was not measured.
- **It ends when either node stops relaying.** That is the existing rule for traffic that a metered user cannot afford.
- **The simulator's scenarios and the test network omit it,** or else every holder would pad at once throughout a run.

On two real nodes with `upload_limit_kbit = 16000`, the custodian counted 4.29 to 4.32 Mbit/s in each 5 s of the transfer, and 4.29 to 4.35
after the release, while its data directory did not grow.

| Rejected by argument | Why |
| --- | --- |
| A constant stream whenever both are online | A stream is detectable. A permanent one tells every friend at any time that this user publishes, and the provider with whom. At 128 kbit/s it takes 5 to 16% of an ADSL uplink, and 112 hours for 150 recordings. |
| No immediate release of a backlog | It separates the start from the release too, but a first recording would wait for up to a week. A user gets this by choosing a schedule first. |

Hiding the stream itself needs cover traffic from nodes that do not publish.

## Measured

- **Speed without a catalog,** on 600 simulated nodes with one seed and 128 fetches: 11.0 / 0.85 Mbit/s without mirrors, and 13.8 / 4.7 with
  `--mirrors deposited`. For files with one holder, the slowest 5% only rise from 0.37 to 0.55: a holder with no mirror among its entries still
  serves its own.
- **On 56 real nodes,** a publisher on an emulated uplink of 1.5 Mbit/s deposited three episodes of 5 MB in 305 s, at the first pace and before any
  search, and stopped. During 400 searches a second, a stranger 7 hops from the custodian then fetched them at 5.4 to 6.7 Mbit/s.
- **Pings on real processes** (`bench/pings.py`, a development build, five ADSL friends in each role). The round trip rises by 2 to 25 ms for
  serving publishers, of which 4 are flagged, and by at most 1.4 ms for depositing ones and listeners, of which none is. A deposit's own transfer
  raises it by 5 to 10 ms, and before padding all 5 ends were flagged. A first run flagged nobody, serving publishers included: the node reported a link's
  lowest round-trip time. It now reports the smoothed one.
  In two runs with padding, on a busy machine, none of 10 ends is flagged, and 9 of 10 serving publishers are. So are 2 of 10 depositing ones
  and 1 of 10 listeners, with rises of at most 0.8 ms. That exceeds the test's nominal 1%, and its cause was not found.
