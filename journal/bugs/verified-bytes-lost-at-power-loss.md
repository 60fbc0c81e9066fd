# A power loss took back bytes that were reported as verified

**Found by** a power loss on 2,000 nodes.

**Symptom.** Three downloads lost 2 to 20 MB of their reported progress.

**Cause.** Progress counted written chunks. The flush ran every 5 s, only when a chunk arrived, and behind the hashing of other files.

**Fix.** `Flusher` flushes each running download about every second on threads of its own, and the node subtracts the unflushed chunks
from its progress. Recovery flushes what it counts, and the last chunks count when the file is saved. Completion does not wait for this
flush, so a small file gets none.

**Cost.** Five times as many flushes of a running download, and its progress lags by a second or two.

Two nodes on loopback, on a 32-core EPYC, ran each commit alternately three times. The figures are medians, with their ranges.

| Download | fb2d487 | 870ec61, with all fixes until then |
| --- | --- | --- |
| One file of 600 MB | 15.7 s (11.5 to 16.6) | 17.4 s (16.5 to 20.1) |
| A collection of 1,000 files of 20 kB | 26.1 s (25.6 to 27.6) | 25.3 s (25.3 to 25.8) |

At 91788d3, in the same way, that collection took 26.4 s (25.9 to 32.6) against 26.3 s (26.1 to 33.9). Requesting it again took 0.60 s
against 0.22, since each verified file is now flushed. The whole run used 16% more CPU time.

**Test.** `tests/disk/cases/downloads.sh`, `reported_bytes_survive_a_power_loss`. Before, the reported 1.7 MB did not return.
At 2fc988c, which also sketches each download, those figures were 27.3 s (24.9 to 33.1) against 26.1 s (25.4 to 34.6), 0.56 s against 0.17,
and 17%. At eb91326 they were 32.8 s (26.1 to 34.6) against 33.7 s (24.8 to 34.0), 0.49 s against 0.19, and 16%.
