# A hung disk keeps the wipe from the downloads on other disks

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** If a disk with a download hangs, the wipe destroys the keys, but deletes no download on any disk.

**Cause.** One thread examines every record before it deletes the first file.

**Fix.** The records are split by the mount points that they name, which reads no disk, and each part gets a thread. A thread that completes no access for 20 s is left running, and its files are reported as on an absent disk.
The timeout restarts with each file, directory entry and hashed block, so a slow disk is not given up.

**Cost.** A disk that needs over 20 s for one access keeps its downloads, which the wipe names. A hung disk that only a missing download was on delays the search for moved and trashed files on its parent disk.

**Test.** `stick_that_hangs_keeps_the_wipe_from_no_download_on_another_disk` in `tests/disk`.
