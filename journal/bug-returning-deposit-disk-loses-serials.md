# A returning deposit disk lost the serials of renamed files (partly fixed)

**Found by:** an independent test of recent fixes.

**Symptom.** Files that were renamed during its absence went to the end of the schedule, behind their editions. One that the publisher had deleted since stayed withheld. A regression of e216018.

**Cause.** The custodian withholds such a copy by overwriting its serial. `merge_list` kept the ledger's serial only while the disk was absent.

**Fix.** It also keeps it if this deposit has ever lacked its disk, unless the list has serials that the ledger does not know. That alone released two episodes at once within 10 s of the commit, since the custodian's stored `next_batch` was stale. A commit into that batch now updates it.

**Test.** `renamed_file_on_a_returning_disk_keeps_its_serial` and `renamed_and_deleted_file_on_a_returning_disk_stays_released`.

**Cost.** The ledger has the optional field `has_lacked_disk`. If it is set, an old ledger cannot tell such a copy from one that a newer ledger renamed and withheld, unless that also added a file.

**Open.** Until the publisher connects, the schedule skips the withheld copy: `known_issue_returning_disk_skips_a_renamed_file_while_the_publisher_is_offline`. A fix needs a stored state that hides a copy and keeps its serial, and was not attempted. Undoing e216018 would publish names that the user took back, which is worse.
