# A relay without CPU time sheds circuits (no fault of the node)

**Found by** [a run of `busy-relay`](../measurements/scale.md#the-searches-that-a-busy-relays-restart-adds) on a machine at 100% CPU.

**Symptom.** 8,000 breaks as `congested`, also before the scenario's faults.

**Attempt.** It repeats, but only on a busy machine. No run failed a download or fetched a chunk again.

| Mean CPU | Breaks as `congested` at downloaders | Verified GB | Advancing within 10 s of the restart |
| --- | --- | --- | --- |
| 63% | 0 | 6.9 | 100% |
| 65% | 72 | 6.6 | 99.8% |
| 80% | 1,757 | 5.9 | 93.3% |
| 86%, and the hub under heaptrack | 3,872 | 4.3 | 72.1% |
| 98% | 1,584 | 5.2 | 99.8% |

The builds differed slightly.

**Cause.** A relay that waits for a core sends less than its line could. Its cells expire, and it sheds circuits as a slow line does. The
reason is true, so nothing was changed. `QuickRestart` needs a machine with spare time. The recall of 30 nodes at 400 searches a second was
not examined again.
