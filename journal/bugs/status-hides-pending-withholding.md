# `deposit status` showed nothing pending while an original was still due (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** After an edit of a waiting file, the status said that the custodian had the whole library. The publisher stopped the node, and
the custodian released the original.

**Cause.** A file in its quiet period withheld nothing, and the status counted only unconfirmed deletions.

**Fix.** [A scan reports the edit at once](release-publishes-just-deleted-file.md). The command compares each offered file with the
disk, and scans if one differs. The status counts unconfirmed withholdings and renames. The page shows that count, and relies on the node's
own scans.

**Limit.** An independent test of deposits once saw a deleted file stay `waiting` and missing during long hashing, with no *Pending* line.
Until the scan ends, the file may be among those that are not hashed yet, and to withhold it would cost its position in the schedule. No fix
was attempted. The manual says to stay online until the indexing has ended.

**Cost.** One `stat` for each file, at `deposit status` and `deposit stop`.

**Test.** `deposit_commands::status_right_after_an_edit_shows_the_pending_withholding`. Before, no line was printed.
`known_issue_deleted_file_stays_waiting_during_long_hashing` shows the limit.
