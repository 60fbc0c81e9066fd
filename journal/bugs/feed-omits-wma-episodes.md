# The feed omits WMA episodes

**Found by** an independent test with outside programs.

**Symptom.** A downloaded episode was absent from the feed, without a notice.

**Cause.** The feed listed only the types that the page plays.

**Fix.** It lists every recording, the others as `application/octet-stream`.

**Cost.** None.

**Test.** `devices::feed_lists_every_recording_also_while_its_disk_is_absent`.
