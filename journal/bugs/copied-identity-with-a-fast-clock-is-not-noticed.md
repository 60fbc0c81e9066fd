# A copy of an identity with a fast clock locked the original out

## Found

An independent test of connections. The copy stayed a verified entry with no warning, and the original got no answer.

## Cause

Serial numbers follow the clock, and everything below the highest one was a replay. The original never connected, so its process never
returned. Beacons had the same rule.

## Fix

When a friend's numbers jump ahead of the elapsed time, the skipped range stays open, for dials and for beacons. It accepts only numbers
that the earlier clock gives at that moment, so old recordings stay void. The clock of the link layer now follows a suspension.

| Rejected | Why |
| --- | --- |
| Dial the previous address | It misses an original that starts later, has moved or uses a proxy. |
| Keep the whole range open, as was done for a restore | Every recorded dial that never arrived would get a reply. |

`dial_history` and `beacon_history` replace `previous_epoch_serial`, which is migrated. A modified copy can still use up the open
ranges, and so can nine starts with ever faster clocks.

## Test

In `vesna-link/tests/virtual_time`, `serials::a_copy_with_any_fast_clock_does_not_lock_the_original_out` and its neighbors.
Before, no process returned at an offset of 3 hours.
