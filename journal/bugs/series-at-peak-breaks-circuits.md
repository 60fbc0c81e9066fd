# A series at peak took 114 s and broke circuits (not reproduced)

**Found by** [the benchmark of a series](../measurements/series-at-peak.md#a-possible-regression), on seed 3 of 0dac84f.

**Symptom.** 300 episodes of 200 kB took 114 s instead of 47, and sources reported 123 breaks as `congested`.

**Attempt.** The same seed and size, after [the budget for open cells](own-opens-break-circuits.md), once, on a machine that was 96% busy.
Both users had all 300 files with the right hashes after 83 s, and neither end reported any break. The old code was not run again, so the
cause of its breaks is not known. The remaining 53 s after the list fit the limit on new downloads: 24 such files at a time, for about 4 s
each. That limit keeps a batch from overflowing its source's queue.

**Test.** `tests/browser/series-at-peak.bench.js`, which CI does not run.
