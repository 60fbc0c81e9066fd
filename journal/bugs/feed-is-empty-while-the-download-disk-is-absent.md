# The feed is empty while the download disk is absent

**Found by** an independent test with outside programs.

**Symptom.** An app forgot the episodes, and took all of them for new when the disk returned.

**Cause.** The feed listed only completed downloads.

**Fix.** It also lists those on an absent disk, whose content gets 503.

**Cost.** None.

**Test.** `devices::feed_lists_every_recording_also_while_its_disk_is_absent`.
