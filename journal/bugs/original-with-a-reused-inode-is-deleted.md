# An original with a download's inode number was deleted

**Found by** an independent test of the fixes to the wipe.

**Symptom.** On exFAT, and on ext4 without creation times, Delete and the wipe removed an own original that had replaced a download. On any
file system they did so if its time differed from the download's by a multiple of 15 minutes, up to 26 hours.

**Cause.** `is_other_file` trusted an inexact file ID, and took such a difference for another time zone on FAT.

**Fix.** A file is the download only if it has its exact ID, or its modification time up to rounding.

**Cost.** Without exact IDs, as on exFAT and Windows, a download is kept after a `touch`, or if FAT shows it in another time zone. Delete
needs `--force`, and the wipe names it and fails.

**Test.** `original_with_the_inode_of_a_download_is_kept` in tests/disk, and
`download_origin::original_whose_time_differs_by_a_time_zone_offset_is_kept`.
