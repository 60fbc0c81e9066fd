# A download is saved below an absent disk that has no recorded download

**Found by** an independent check of clients' requests under faults.

**Symptom.** `get` recreated the directory on the system disk, where the next mount hid the file from Delete and the wipe.

**Cause.** A mount point was known only from the records of saved files.

**Fix.** The node stores the mount point of the download directory when that is set, at each start and at each check. Every request and every save
below it needs the disk. A request with an output also needs the disks of the waiting requests.

**Cost.** A new table, `download_disk`. A node that has never seen the disk mounted cannot know of it. If the download directory is itself the mount
point of a disk that is gone for good, the user must choose another directory.

**Test.** `download_directory_needs_its_disk_without_any_record` and `output_needs_the_disk_of_a_waiting_request` in tests/disk.
