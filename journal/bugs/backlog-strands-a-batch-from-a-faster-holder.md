# A backlog stranded the rest of a batch from a faster holder

**Found by** an independent test of the core, in its recorded load. The [backlog](../backlog.md) had caused it.

**Symptom.** Beside 30 downloads from a holder of 400 kbit/s, 20 small files from one of 1.5 Mbit/s started, and then got no byte for five minutes while that holder was idle.

**Cause.** They shared their line, so each was slow, and all closed their circuits at once. Only a download without a measured rate, or with a promising one, got a probe.

**Fix.** A probe now runs every 16 s in any case, for the newest waiting download or a random one. One that finds speed is followed by the downloads that were requested next to it.
A probe sends no locator, and gives way to a stream at once.

| Simulated, four seeds; the fast batch's time, s | Its line alone | Before | With untried downloads first | With the neighbours first |
| --- | --- | --- | --- | --- |
| 20 files on 1.5 Mbit/s, beside 30 | 43 | over 900 | 63 to 142 | **65 to 133** |
| 60 on 4 Mbit/s, beside 300 | 48 | not run | 344 to 428 | **79 to 97** |
| 20 on 700 kbit/s, beside 30 | 91 | not run | 140 to 171 | **147 to 217** |

In the first design, the slow holder's untried downloads used up the probes that the fast holder had earned. Probes without a pause also exceeded the test's bound on locators, with 205 to 232 for 200.

**Cost.** For half of the time, five downloads share a full line instead of four. On one of eight seeds, a stream beside 20 downloads had 123 kbit/s in its first 10 s, where the test asks for 128.
Without a backlog, deferral alone needs 143 to 192 s for the first row's batch beside four slow downloads, which this does not change.

**Test.** `batch_from_a_faster_holder_is_not_stranded_behind_a_backlog`. Its bound of five times the line's time was chosen after these runs.
