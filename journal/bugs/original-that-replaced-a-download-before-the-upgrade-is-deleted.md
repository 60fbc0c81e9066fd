# An original that replaced a download before the upgrade was deleted (ended in 0.3.0)

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The user moved an unshared original over its download by fb2d487, and upgraded. Delete and the wipe deleted it, with status 0.

**Cause.** A record of fb2d487 has no modification time, so any file from 2027 or later with the content counted as the download.

**Fix.** Such a file must have been last written within 10 minutes before the recorded completion. Delete refuses any other, and the wipe
names it and fails. If the download is missing at the upgrade, only a file with its identity counts as it later.

A move sets the inode's change time. If that is over 20 s after the completion, the 10 minutes shrink to 20 s, and 1 s more for each 4 MB.
On a busy machine, fb2d487 took at most 0.13 s from the last write to the rename for 1,500 small files, and 0.44 s for one of 200 MB.

**Open.** An original from those seconds is still deleted, and one from the 10 minutes where the system has no change time, or if it was
moved within 20 s. No stored field can decide. Content and size are equal. The identity of a restored or remounted download differs from
the record's too, and a running fb2d487 recorded that of the replacement, in its index as well. A download that `cp -a` has restored has a
new inode, creation time and change time, and a modification time just before the completion, exactly like such an original.

**Cost.** A download of fb2d487 is kept and named if its time [has changed](wipe-keeps-a-touched-download-of-0-2-0.md), comes from a
file server's different clock, or precedes its completion by over 10 minutes. So is one that took longer to save than the shorter bound, if
it was renamed, restored or given other permissions before the upgrade.

**Test.** In `upgrade_fb2d487`: `original_that_replaced_a_download_before_the_upgrade_is_named_and_kept`,
`original_written_a_minute_before_its_download_by_0_2_0_is_named_and_kept` and
`known_issue_original_written_just_before_its_download_by_0_2_0_is_deleted`.
`slowly_saved_download_of_0_2_0_is_deleted_if_it_is_unchanged_or_large` guards ordinary downloads.
