# A waiting download is saved below the empty mount point of a new download directory

**Found by** an independent test of the clients.

**Symptom.** The file was completed on the system disk, and the wipe left it.

**Cause.** The mount point was recorded at the request, and the directory chosen at the save.

**Fix.** The save also checks the stored mount point of the download directory.

**Cost.** None.

**Test.** `download_directory_needs_its_disk_without_any_record` in tests/disk.
