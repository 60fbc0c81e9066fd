# A large batch wastes part of a slow downlink (open)

**Found by** an independent test of routes and transfers.

**Symptom.** With 100 downloads on 256 kbit/s, a node received 1.36 times its verified bytes beyond its searches, against a promise of 1.25.
With three downloads, it received 1.12 times as much.

An independent test of everyday use met the same at a slow relay. If the downloader is the holder's only friend, it is also its entry, so
every cell crosses the downloader's uplink. With that limited to 1.5 Mbit/s, 75 s gave 12 MB of two large files, but 8 MB of 120 small
ones, none complete, for 48 MB received. With a relay between them, the batch took 25 s and 1.17 times its size.

**Cause,** estimated from the counts. The limit on circuits follows only the uplink, so all downloads open one, and the relay sheds
nearly all. Their errors add about 0.1. Each download that is admitted begins with its last chunk, whose padding adds about 0.07.

**Tried.** [Retrying congested routes in turn](slow-lines-lose-results.md) halved the errors, and gives 1.32. They cannot be much
rarer, since a download must report `congested` each minute. The padding hides the file's size.

**Collections and shards** now [take turns on their routes](../groups.md), and run fewer at once after congestion. The same line then receives at most 1.25 times
the verified bytes, searches included, on 60 seeds. Downloads that share no route still receive 1.29 times.

**Why it stays open.** Fewer circuits would need a measurement of the downlink, and a queued download
[stalls without a report](slow-holder-blocks-fast-download.md).

**Test,** expected to fail: `known_issue_large_batch_on_a_slow_downlink_receives_over_1_25_times_its_bytes`.

**With a [backlog](../backlog.md),** that test passes, as `large_batch_on_a_slow_downlink_receives_at_most_1_25_times_its_bytes`. Lines from 1 Mbit/s receive 1.11 times, and 256 kbit/s still 1.2:
`known_issue_large_batch_on_256_kbit_receives_over_1_15_times_its_bytes`. Nothing was tried for a holder whose only friend is the user. Its cells must pass its entry, which is that user's relay.
