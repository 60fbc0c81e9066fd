# A recording starts late just after a batch (open)

**Found by** an independent test of the core, in its recorded load.

**Symptom.** On a downlink of 700 kbit/s, Play takes 15 to 23 s in about half of the runs if 80 files were requested 6 s before. 311cb78 took 24 to 53 s, or failed.

**Cause,** from the code. The batch opens 32 circuits before a [backlog](../backlog.md) forms. The entry then refuses new circuits, and cannot tell the stream's from the others.

**Fix.** None was attempted. The simulator did not show it on six seeds. A batch could start with few circuits, and widen by their outcome.

**Test.** `tests/known-issues/recording_starts_late_just_after_a_batch.py`, expected to fail.
