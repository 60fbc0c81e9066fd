# A line stayed slow after its shaper was lifted

**Found by** an independent test of [the changes for throttled lines](../throttled-lines.md), which had caused it.

**Symptom.** A link that had come up at 128 kbit/s regained 4 Mbit/s after 35 to 40 s, and not 5.

**Cause.** Probes paused for 30 s, and the estimate grows slowly without them. The receiver also kept its low estimate, and so delayed its acknowledgments until the sender's window was full.

**Fix.** The pause ends once the estimate has grown by 15%. With half of the smallest window unacknowledged, an acknowledgment waits at most 100 ms.

| The pause ends | Recovery of a holder / a downloader, s | Verified on a line that stays at 64 / 128 kbit/s, % |
| --- | --- | --- |
| After 30 s | 37 / 14 | not measured again |
| At 40% of growth | 15 / 7 | 55 to 68 / 73 to 75 |
| **At 15%** | 9 / 5 | 51 to 72 / 62 to 75 |

These are three real nodes, with two runs in each role, and 60 s with the search.

**Cost.** A node on a slow uplink acknowledges a fast download up to ten times a second.

**Test.** `line_regains_its_rate_soon_after_its_shaper_is_lifted`.
