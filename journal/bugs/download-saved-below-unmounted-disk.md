# A download completed below the mount point of an absent disk

**Found by** an independent test of downloads and editions.

**Symptom.** The file was saved on the underlying disk, and without a trailing slash under the directory's name.

**Cause.** The kind of the output path was decided, and its directory created, when the file was saved.

**Fix.** A request stores that it names a directory, and its mount point; members and later editions inherit that. Saving fails with
`output_disk_absent` while nothing is mounted there, unless the first directory below it exists, as after a move to another computer. A
device number was rejected, since it changes with a remount.

**Cost.** None.

**Test.** `tests/disk/cases/downloads.sh`, `download_is_not_saved_below_an_unmounted_disk`. Before, the file was below the mount point.
