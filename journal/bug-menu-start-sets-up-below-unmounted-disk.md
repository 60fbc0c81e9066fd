# A start from the menu offers a set-up below an unmounted disk (open)

**Found by** an independent test of the fixes of the operator's tools.

**Symptom.** `vesna start` creates the data directory below the mount point, and the page offers a set-up there. Nothing on the absent disk
is changed.

**Cause.** That state equals a first start.

**Fix.** None. Only a record outside the data directory could tell them apart, and that would be a trace of the program on the system's
disk. A login entry is such a record, but refusing because of it would leave a user who has deleted the directory by hand with a menu entry
that does nothing.

**Cost.** None.

**Test.** `settings::known_issue_start_offers_a_set_up_below_an_unmounted_disk`.
