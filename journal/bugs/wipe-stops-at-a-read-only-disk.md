# The wipe stops at a read-only disk

**Found by** an independent test of the operator's tools.

**Symptom.** With `deposits/` read-only, the unfinished downloads and the trees stayed on the writable disk.

**Cause.** The first failed deletion ended the others.

**Fix.** Every file is tried, and the first failure is reported.

**Cost.** None.

**Test.** `wipe_goes_on_after_a_read_only_disk` in tests/disk.
