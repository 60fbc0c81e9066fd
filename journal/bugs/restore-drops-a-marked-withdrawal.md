# A restore over a stopped node dropped a withdrawal that its disk had refused

**Found by** a review of every field of the merge.

**Symptom.** A full disk refused a withdrawal, and the node stopped. After a restore at the page that asks for the passphrase, `share add` offered the file.

**Cause.** Only an empty marker file has such a withdrawal. The merge read the database and a running node's memory, and the restore deleted the marker.

**Fix.** Each marker becomes a withdrawn path and an excluded content, of which one matches. An independent test then found that `backup export` omitted the markers too, so it has the same rows.

**Cost.** One unused row for each marker. The marker of a path does not exclude copies of its files elsewhere, and that of a whole share holds only while it is inside another share.

**Test.** `backup::both_orders::restore_over_a_stopped_node_keeps_a_withdrawal_that_its_disk_has_refused` and `backup_has_a_withdrawal_that_the_disk_has_refused`.
