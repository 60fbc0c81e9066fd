# A start from the menu offers a set-up below an unmounted disk (a limit of the design)

**Found by** an independent test of the fixes of the operator's tools.

**Symptom.** `vesna start` creates the data directory below the mount point, and the page offers a set-up there. Nothing on the absent disk
is changed.

**Cause.** That state equals a first start.

**Fix.** Without an identity, `start` refuses a data directory below a mount point that `/etc/fstab` lists and Linux has not mounted.

**Open.** For any other disk, only a record outside the data directory could tell the states apart, and that would be a trace of the
program on the system's disk. A login entry is such a record, but refusing because of it would leave a user who has deleted the directory
by hand with a menu entry that does nothing.

The stored mount point that protects the download directory cannot help here: it would be on the absent disk.

**Cost.** The refusal shows only in a terminal. Below an outdated line of `/etc/fstab`, the first set-up needs `vesna init`.

**Test.** `start_refuses_a_set_up_below_a_listed_mount_point` in tests/disk, and
`settings::known_issue_start_offers_a_set_up_below_an_unmounted_disk`.
