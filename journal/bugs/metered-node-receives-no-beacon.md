# A node that relays nothing received no beacon

**Found by** an independent test of connections between friends.

**Symptom.** Behind a home router and with `relay = false`, or half of a quota used, a node never found a friend at a new address, and its invites never connected.

**Cause.** Beacons travel in the flood, and such a node is offered no query.

**Fix.** It [subscribes to batches](../../docs/internals/beacons.md#nodes-that-relay-nothing) at one friend. The options, all calculated for the usual 2 beacons a second:

| Option | Verdict |
| --- | --- |
| Take beacons from the flood | Nine offers for each, on nine links that never become dormant: several GB a month. |
| Listen only after an own beacon, and repeat that hourly | 10,000 such nodes with three offline friends would add 8 beacons a second for everybody. |
| Let the entry select the node's beacons | It would learn for whom a beacon is. |
| Subscribe only while a friend is offline | The source would learn when that is, and could match it with its own friends. |
| **Batches every 30 s from one friend** | Chosen. |

**Cost.** About 0.5 GB a month, and at most 1.2 GB more in a flood. A beacon arrives up to 30 s later. In a mass start, a batch lacks most beacons. Two new messages, which 0.3.0 skips, so one relaying
friend must be upgraded. A beacon now waits at a relay for longer than 2 s.

**Tests.** `test_metered_inviter_connects_and_finds_its_moved_friend` in `tests/nat`, and those of `relay/beacon_feed.rs`.
