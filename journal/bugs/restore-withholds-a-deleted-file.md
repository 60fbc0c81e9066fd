# A restore left a deleted file withheld (ended in 0.3.0)

**Found by** an independent test of 65f0674.

**Symptom.** A publisher deleted a released file, hid directory names while the custodian lacked its disk, and restored a backup. The
returning disk kept the file, but never served it again.

**Cause.** `WithholdAbsent` overwrites the serial, which only the lost ledger knew.

**Fix.** The new request `RenameAbsent` carries the path without the hidden names, and the
[returning disk renames its copy](returning-deposit-disk-loses-serials.md).

**Cost.** One request and one flag of the report are new. A custodian without the flag gets `WithholdAbsent`, if it answers that. A missing
file whose only copy is below the mount point is still withheld there.

**Test.** `deleted_file_whose_directory_was_hidden_without_the_disk_stays_released_after_a_restore`.
`known_issue_hiding_names_withholds_a_missing_file_below_the_mount_point` shows what is open.
