# Metered lines

**Problem.** A node that only relays searches uses hundreds of gigabytes a month. The target for an idle node that relays and shares
nothing is under 1 GB, or 386 bytes a second in both directions together.

## Where the bytes went

With `relay = false` and nine friends, each row on its own:

| Case | Before | After | Change |
| --- | --- | --- | --- |
| Idle friends, real nodes | 0.54 GB | – | None needed; dormant links are pinged every 8 s. |
| Friends at 90 searches/s with downloads, real nodes | 14.3 GB | 0.61 GB | Statuses are not sent to a friend that relays nothing. |
| 3 friends offline, virtual time | 1.10 GB | 0.48 GB | Dials back off to 280 s instead of 18 s. |
| 8 friends offline, virtual time | 1.79 GB | 0.17 GB | The same. |

The first measurement, beside idle friends, met the target and was misleading. Busy relays announce their spare rate as often as every
2 s, and each message also keeps the link out of dormancy for 10 s. A friend that relays nothing now hears only of a changed uplink,
and the rest only from its active entry, which knows of that role anyway.

Rare dials cannot hold a NAT's mapping open, but need not: a friend that returns dials at least every 30 s for its first 280 s, which holds
its own open until our next dial.

Connecting only to the entries was considered and not built. The other friends would dial for ever, and the provider bills those packets
too.

## The quota

| At the limit | Verdict |
| --- | --- |
| A rate limit of quota ÷ month | 10 GB is 31 kbit/s, too slow for any download. |
| Relay whenever usage is below the month's pro rata share | Each own download would switch relaying off, which tells every friend when the user downloads, and breaks its clients' circuits. |
| Only disconnect at the limit | Relayed searches would use 10 GB within a day, and leave the user offline for the rest. |
| **Stop relaying at half, and disconnect at the whole** | Chosen. Friends see one change a month. |

Only the first option's rate was calculated; the others were rejected by argument. The count is saved at each 1% of the quota, and
otherwise every 10 minutes.
