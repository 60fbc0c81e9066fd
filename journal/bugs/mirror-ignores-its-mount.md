# A mirror wrote below its absent disk, and evicted copies when that returned

**Found by:** an independent test of the operator's tools.

**Symptom.** A mirror that started without the disk of `mirror/` reported nothing, and copied its catalog onto the system disk. After the late mount it counted the covered
copies too, exceeded its quota, and deleted last copies from the real disk.

**Cause.** The mirror never asked whether its directory was still the one that it had loaded.

**Fix.** It does not load while `mirror.mounted.vesna` says that its disk is absent, and reports that. When the directory's device or inode changes, it loads the copies anew.

**Cost.** After a disk is lost for good, the user deletes that marker, as the status says.

**Tests.** `mirror_waits_for_its_disk_and_counts_no_covered_copy` in `tests/disk/cases/mirror.sh`.
