# Queries of 90 bytes and hits of 512

**Problem.** A query had 231 bytes, of which the route took 166, and a hit had 1,019. In the evening with copies, searches took 2.8 Mbit/s
of the mean node.

## One byte for a slot

A slot of 48 bits also authenticates its layer: noise names no link. With one byte, noise names a link in 8% of the tries at a relay with
10 friends, and nearly always with 120. An honest hit brings noise in these cases:

| Case | The prototype's plan: the filter's time selects an in-memory key | Built: the filter has a checksum of the arriving route |
| --- | --- | --- |
| A rotation | Right | Right. Each live key is tried. |
| A restart or wipe, and then the same query again | **Misroutes:** the entry exists, and the key is new. | Dropped |
| A hit over 52 s late, and a replay or a false positive of the filter | **Misroutes** | Dropped, or right if the route is the same |
| A slot number that is reused | Needs a quarantine of 60 s | The salt changes first. |
| **A path of over 26 relays and virtual hops** | **Misroutes.** The first relays' layers have lost their last byte, and decrypt to noise. The research had missed this. | Dropped |
| A lying relay alters a layer | 8% go one link further. | Dropped |

A push that is injective cannot add redundancy without adding length, so the redundancy has to be at the relay. The checksum covers the ID
and the first 14 bytes of the route as it arrived, under the filter's key. It names no link. It doubles the filter to 4 MiB.
The mean RSS rose by 3.4 MB on real processes, with other changes. So the checksums are now stored by their position in the bucket, and those of the last positions stay unmapped.

Options that lost, by reasoning:

- **A hit crosses only the connections that its query crossed.** It covers restarts, but not long paths.
- **A checksum that covers the link too.** The slot would then be superfluous, and the filter would be a routing table in disguise.
- **A checksum of 16 bits,** for 3 MiB. Two in a million lost layers would go astray, which is not "never".
- **A second entry in the same filter.** It halves the capacity, to less than 5,000 queries a second.

The salt is needed beside the checksum: after a restart with the stored keys, the same query from the same friend has the same checksum,
while the friends may have other numbers. The endpoint needs no layers for its own queries, since a keyed hash looks the same.

`relay::hit_tests` has each case with 120 to 200 friends. Without the route in the checksum and with a constant salt, six of its seven tests fail.

## What each change gains

Simulated, one run each. The base is 0642c283. *Query* also shortens a hit's forward route, to 894 bytes in all. Rates are Mbit/s for each node.

| Scenario | Figure | Base | Query | Query and hit |
| --- | --- | --- | --- | --- |
| `bench-evening --mirrors placed --seed 2`, from 20 to 40 s | Flood; client links; hits | 0.89; 0.13; 1.82 | 0.46; 0.10; 1.52 | 0.46; 0.11; 0.87 |
| | All search traffic; on ADSL | 2.84; 0.37 | 2.07; 0.30 | 1.43; 0.26 |
| | Recall, %; median latency, s | 99.67; 1.79 | 99.85; 1.76 | 99.85; 1.73 |
| `slow-lines --nodes 200 --seed 1`, from 15 to 45 s | Search traffic; recall, % | 1.37; 80.8 | 0.91; 82.9 | 0.76; 86.9 |
| `peak --nodes 200 --seed 1`, the same | The same | 1.47; 75.8 | 1.06; 80.2 | 0.85; 79.6 |
| `slow-hop` | Failed fetches of 2,000 | some | 0 | |

The recall of the last two scenarios is that of one large holder on ADSL, whose line is full of its own hits.

## What it costs

- A hit no longer crosses a relay that has restarted since its query, or one that saw the query over 52 s ago. Hits return within a few seconds.
- A description of more than about 150 bytes takes a round trip to the holder.
- **A friend or stranger who lies.** An altered layer is dropped. Altering the inner slots shows how many are in use, virtual hops included,
  if the searcher acts on the hit. Long slots showed the same, and nobody had measured it: the guesser `altered-slots` finds the entry in
  100% of the cases without virtual hops, and in 1 to 10% with them. **One who repeats** a query after 56 s replaces the checksum, and so ends the old
  route, which had expired. **One who withholds** gains nothing new.
- A seized running relay has the checksums of the last minute. A friend that has recorded its own link can confirm with one that it delivered
  that query, which it knew.

## The anonymity benchmark, before and after

1,000 nodes, seeds 1, 2 and 3. *Before* is 61d13dc. *After* also has groups, lists, the [second request](late-delivery.md) and the simulator's new uplink, and a stub for X25519.

| Guesser | Entry found, %: before | After | Named, %: before | After |
| --- | --- | --- | --- | --- |
| Searcher: all | 12, 19, 36 | 35, 28, 48 | 0, 0, 0 | 0, 0, 0 |
| Downloader: all | 42, 44, 45 | 41, 45, 39 | 0, 0, 0.05 | 0.01, 0, 0.05 |
| Source: all | 40, 42, 51 | 51, 37, 47 | 0.30, 0.40, 0.42 | 0.43, 0.39, 0.47 |
| Holder: late delivery | 99.5, 100, 99.5 | 0.9, 13, 1.4 | 0, 0, 0 | 0, 0, 0 |
| Holder: all | 99.5, 100, 99.5 | 0, 12, 4.3 | 8.0, 7.4, 9.8 | 0, 0, 0.23 |
| Holder: entry granted | | | 8.2, 9.0, 9.4 | **9.8, 10.0, 10.3** |
| Downloader: entry granted | | | 0, 0.22, 1.9 | 0.23, 1.3, 0 |

The searcher's entry is guessed more often, but so are wrong ones: right less wrong guesses are 6, 13 and 14% before, and 14, 8 and 16% after. Many cases lie near the
posterior of 50%. On 10,000 nodes the figure fell from 4.6 to 2.3%. A holder with the entry granted is named about one point more often on each seed; the cause was not isolated.

The holders' guesser first lost its power without virtual hops: it took the least count of erased slots, and a slot of one byte keeps its value once in 256 times.
