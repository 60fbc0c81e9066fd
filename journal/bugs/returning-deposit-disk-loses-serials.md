# A returning deposit disk lost the serials of renamed files

**Found by:** an independent test of recent fixes.

**Symptom.** Files that were renamed during its absence went to the end of the schedule, behind their editions. One that the publisher had deleted since stayed withheld. A regression of e216018.

**Cause.** The custodian withholds such a copy by overwriting its serial. `merge_list` kept the ledger's serial only while the disk was absent.

**Fix.** It also keeps it if this deposit has ever lacked its disk, unless the list has serials that the ledger does not know. That alone released two episodes at once within 10 s of the commit, since the custodian's stored `next_batch` was stale. A commit into that batch now updates it.

**Test.** `renamed_file_on_a_returning_disk_keeps_its_serial` and `renamed_and_deleted_file_on_a_returning_disk_stays_released`.

**Cost.** The ledger has the optional field `has_lacked_disk`. If it is set, an old ledger cannot tell such a copy from one that a newer ledger renamed and withheld, unless that also added a file.

**Second fix.** Until the publisher connected, the schedule skipped the withheld copy, and released the next episode early. The record for the unreachable directory now has each path, encrypted under the key of the deposits, and the custodian renames the copy itself. It withholds one only if that write fails. Those records are two to three times as large, with the optional field `sealed_path`. The test is `returning_disk_releases_a_renamed_file_in_its_turn_while_the_publisher_is_offline`.
