# A copy below the mount point kept its former name

**Found by** a review of the code for absent deposit disks.

**Symptom.** A file arrived while the custodian lacked its disk, and was renamed before it was sent to that disk. The next start without
the disk offered it under its former name, until the publisher connected.

**Cause.** The custodian recorded a path for the covered directory only if the disk had the file under another one.

**Fix.** The publisher sends `RenameAbsent` before it commits a file that it has sent again, so the commit records the path.

**Cost.** One more round trip for each such file. If it is withdrawn later, its covered copy is withheld until the publisher connects,
and deleted only then.

**Test.** `copy_that_is_only_below_the_mount_point_gets_its_rename`.
