# Many withdrawn files exceeded the memory bound

**Found by** an independent test of the sketches, which saw 76 MB.

**Symptom.** With 5,000 offered files, 20,000 withdrawn ones and an edit of each, the peak was 66 MB without sketches, 82 MB with them, and
93 MB with the marks of their lengths. The bound for 45,000 files is 84 MB.

**Cause.** The marks were in a B-tree, which each scan, command and rewrite of the log copied whole. The expiry copied them once more.

**Fix.** `MarkSet` has sorted shards, which its clones share until they change. The peak of a debug build fell from 96 to 72 MB, in one run
each.

**Cost.** An insertion moves up to a 256th of the marks of its kind.

**Test.** The tests of `restrictions/mark_set.rs`. None measures a node's memory under this load.
