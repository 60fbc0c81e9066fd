# Thousands of retries took most of a slow line

**Found by** an independent test of the core: 3,000 downloads got about 15% of a hop of 2 Mbit/s as verified bytes.

**Cause.** Every retry of a shed circuit crossed the line, as an open or as an error. Those that were admitted overloaded it again, and it shed circuits that were delivering.

**Fix.** A link that has shed circuits admits new ones only as it has capacity. The relay before it refuses most of the futile opens. [The measurements](../full-line.md) have the
attempts and the cost.

**Test.** `slow_relay_under_800_downloads_carries_75_percent_verified_bytes` and its twin for a holder, which had 60 and 64% before the fix.
