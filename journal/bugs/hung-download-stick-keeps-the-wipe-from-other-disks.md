# A hung disk keeps the wipe from the downloads on other disks (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** If a disk with a download hangs, the wipe destroys the keys, but deletes no download on any disk.

**Cause.** One thread examines every record before it deletes the first file.

**Fix.** None yet.

**Test.** `tests/known-issues/hung_download_stick_keeps_the_wipe_from_other_disks.py`, expected to fail.
