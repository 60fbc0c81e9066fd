# When to flood a beacon

## Problem

A friend whose address changed is found again by a beacon, which is flooded to every node. The network handles 400 searches a
second at peak. With 40,000 nodes and three offline friends each, a beacon every ten minutes would add 200 floods a second for
ever, and one beacon per offline friend at start would send 120,000 within seconds after a blackout. A node knows neither the
size of the network nor how many others are waiting.

## Which events deserve a beacon

A periodic beacon is almost always wasted. If the friend is off, it will send its own when it starts; if nothing has changed,
the last one said it all. So there is no period, only events. These are estimates for one start, one change of address and one
silent disappearance per node and day, with 3 friends offline and 5 online:

| Event | Floods a second | Needed for |
| --- | --- | --- |
| First link up | 1.4 | The friend moved while we were off. |
| New own IP address | 1.4 | We moved. Ports are ignored, because a symmetric NAT shows each friend another one. |
| Silent loss of a link | 2.3 | A lost beacon, or a NAT that changed only the port. |
| A friend's beacon | one for each at most | Both moved. |

Link loss is the most costly and the least useful. It waits 10 minutes, so a crash and restart of a relay costs nothing, and a
clean shutdown never triggers it. An answer waits 3 s, because dialing the beacon's address is usually enough: in the namespace
test, two NATs connect with exactly one beacon.

## Sharing the budget

Every node sees every locator query, beacons included, so the rate of locators is a congestion signal that all nodes share for
free. A waiting node sends with a probability that starts at 1/4096 per 4 s step and doubles while the signal allows it.

All figures come from 40,000 copies of the real schedule in `beacons/tests.rs`, with floods visible after 3 s. They give beacons a
second over the highest 10 s, and L is the rate of the downloads' own locators.

### 1. A fixed ceiling of 80 locators a second

| Rule for the probability, first 400 s | Start within 1 s, L = 0 | Within 600 s, L = 0 | Within 1 s, L = 50 | Median wait on a normal day, L = 50 |
| --- | --- | --- | --- | --- |
| Always double (no feedback) | 7,842 | 209 | 7,842 | |
| Double below the ceiling, halve above | 114 | 117 | 46 | |
| Multiply by the square root of ceiling ÷ rate | 86 | 81 | 35 | 122 s |
| Multiply by ceiling ÷ rate | 87 | 82 | 35 | 67 s |

I expected the late feedback to need the square root as damping. It matters only if floods take 6 s (104 against 128), and it
nearly doubles the ordinary wait.

**The ceiling itself was the wrong guess.** It assumed L = 50 at peak. Runs on real nodes then showed 0.5 to 1.75 locators per
fetch, and the reference peak starts about 160 fetches a second. At L = 100 the median wait on a normal day was 17,812 s: the
controller took downloads for beacons, and nobody would have found a friend in the evening.

### 2. A budget above a baseline that each node measures

The first step measures the locator rate. The probability then doubles until the rate exceeds that baseline by 4 a second plus
three standard deviations of its noise. The ordinary wait no longer depends on the load: 54, 55 and 55 s at L = 0, 160 and 320.

But a node that starts later takes the earlier nodes' beacons for its baseline and adds its own budget on top. A start spread over
600 s climbed to 163 a second on a silent network, which is nearly the rate of demand.

### 3. Both (chosen)

The ceiling returns, but follows the load: 32 locators a second plus one for each keyword query. It is out of the way on a normal
day.

| First hour | Start within 1 s, L = 0 | Within 1 s, L = 160 | Within 600 s, L = 0 | Within 600 s, L = 160 |
| --- | --- | --- | --- | --- |
| Baseline only | 25 | 88 | 163 | 197 |
| Baseline and ceiling | 25 | 88 | 37 | 175 |

The ramp starts over every 10 minutes, so that a node is not stuck behind a baseline from a quieter time. That is also why a mass
start creeps up: the test bounds it at 16 a second for the first 160 s, and it reaches 25 within the hour.

## What is left

- A mass start is not held to "a few a second" in every case. The last column adds 31% to the peak's floods for about 12 minutes.
  Holding it lower needs a signal that tells beacons from downloads, which is what their format is meant to deny.
- A lone node waits almost a minute, because it has to rule out 40,000 others. Each halving of that number would save 4 s.
- A node that floods locators keeps everybody's beacons at the floor, a mean wait of 4.5 hours, while it lasts. Dialing, answers
  and the beacons of accepted invites do not go through the ramp.
