# A power loss took back bytes that were reported as verified

**Found by** a power loss on 2,000 nodes.

**Symptom.** Three downloads lost 2 to 20 MB of their reported progress.

**Cause.** Progress counted written chunks. The flush ran every 5 s, only when a chunk arrived, and behind the hashing of other files.

**Fix.** `Flusher` flushes each running download about every second on threads of its own, and the node subtracts the unflushed chunks
from its progress. Recovery flushes what it counts, and the last chunks count when the file is saved. Completion does not wait for this
flush, so a small file gets none.

**Cost.** Five times as many flushes of a running download, and its progress lags by a second or two. The effect on throughput was not
measured.

**Test.** `tests/disk/cases/downloads.sh`, `reported_bytes_survive_a_power_loss`. Before, the reported 1.7 MB did not return.
