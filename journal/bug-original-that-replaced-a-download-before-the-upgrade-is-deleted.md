# An original that replaced a download before the upgrade was deleted (partly fixed)

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The user moved an unshared original over its download by fb2d487, and upgraded. Delete and the wipe deleted it, with status 0.

**Cause.** A record of fb2d487 has no modification time, so any file from 2027 or later with the content counted as the download.

**Fix.** Such a file must have been last written within 10 minutes before the recorded completion. Delete refuses any other, and the wipe
names it and fails. If the download is missing at the upgrade, only a file with its identity counts as it later.

**Open.** An original from those 10 minutes is still deleted. The identity cannot decide: a remount changes it, and a running fb2d487
recorded that of the replacement.

**Cost.** A download of fb2d487 is kept and named if its time has changed, comes from a file server's different clock, or precedes its
completion by over 10 minutes.

**Test.** In `upgrade_fb2d487`: `original_that_replaced_a_download_before_the_upgrade_is_named_and_kept` and
`known_issue_original_written_just_before_its_download_by_0_2_0_is_deleted`.
