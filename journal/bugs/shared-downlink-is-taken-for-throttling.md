# A shared downlink was taken for throttled UDP

## Found

`busy_home_lines_stay_on_udp` failed after an unrelated change of the links. On fb2d487 it fails too, for 12 of the seeds 0 to 31.

## Cause

When nine friends overflow one slow downlink, a link has a burst of loss and then 6 s of a very low rate, which was enough to move to TCP.

## Fix

For 30 s after a link has delivered 70 kB/s, loss and a very low rate count only as any low rate.

Three of the 32 seeds still move a link to TCP, from which it returns by itself. Cost: throttling that starts in a fast transfer is left
after about 32 s instead of 8.

## Test

`tcp::busy_home_lines_stay_on_udp`, unchanged.
