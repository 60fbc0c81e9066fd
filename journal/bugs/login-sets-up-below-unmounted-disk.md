# A login began a new set-up below an unmounted disk

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** With the data directory on a disk that is unlocked after the login, `start --at-login` created that directory on the system's
disk and opened the set-up page. A user who followed it stored a new or restored identity outside the encrypted disk.

**Cause.** An absent directory was taken for a first start.

**Fix.** A login waits for the identity, and creates nothing. A login entry exists only for a node that was set up, and the wipe removes it.

**Cost.** If the disk is still absent after an hour, the node does not start, and no page says so.

**Test.** `settings::login_waits_for_the_disk_of_the_data_directory`. Before, the directory was created.
