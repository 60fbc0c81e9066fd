# A line stayed slow after its shaper was lifted

**Found by** an independent test of [the changes for throttled lines](../throttled-lines.md), which had caused it.

**Symptom.** A link that had come up at 128 kbit/s regained 4 Mbit/s after 35 to 40 s, and not 5.

**Cause.** Probes paused for 30 s, and the estimate grows slowly without them. The receiver also kept its low estimate, and so delayed its acknowledgments until the sender's window was full.

**Fix.** The pause ends once the estimate has grown by 40%. With half of the smallest window unacknowledged, an acknowledgment waits at most 100 ms. In virtual time, the rate returns after 6 s from 128 kbit/s, and after 14 s from 64. On real nodes it took 15 s instead of 37 for a holder, and 7 instead of 14 for a downloader, in two runs each.

**Cost.** A node on a slow uplink acknowledges a fast download up to ten times a second.

**Test.** `line_regains_its_rate_soon_after_its_shaper_is_lifted`.
