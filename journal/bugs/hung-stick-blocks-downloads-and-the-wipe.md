# A stick that hangs during an import blocks every download and the page's wipe

**Found by** an independent test of disk faults.

**Symptom.** No other download completed, and the wipe neither answered nor deleted the settings.

**Cause.** The copies from the stick took all four threads that save downloads, and the wipe waited for the node without a timeout.

**Fix.** Imports have threads of their own. The wipe goes on after 3 s.

**Cost.** Up to four more threads during an import.

**Test.** `stick_that_hangs_blocks_no_other_download_and_no_wipe` in tests/disk.
