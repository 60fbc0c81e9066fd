# The wipe fails for a subdirectory that became a link to a disk

**Found by** an independent test of ab37e24.

**Symptom.** After `trees/` was moved to the root of another disk and linked, the wipe deleted everything, but said that files may be
hidden, with status 1.

**Cause.** The former directory's marker stayed, and `list_covered_directories` applied it to the link's target.

**Fix.** A subdirectory that is a link has a marker of its own, `NAME.target.unmounted.vesna`. Ignoring links would have missed the files
that a node writes into the target while its disk is absent.

**Cost.** A new empty file. The marker does not name the target, so it also applies to a later one. A link to a disk's root that exists at
the upgrade is [named too](wipe-leaves-files-below-a-later-mount.md).

**Test.** In tests/disk: `wipe_succeeds_with_a_link_to_a_disk`. `wipe_names_a_linked_mount_point_that_was_used_without_its_disk` guards
the opposite case.
