# A restarted mirror offered a withdrawn file again (ended in 0.3.0)

**Found by** an independent test of mirrors.

**Symptom.** The disk of `mirror/` refused to hide a withdrawn copy, or to delete a purged one. Each start offered it until the first review.

**Cause.** The copy was hidden in memory alone, and the failed write was not repeated.

**Fix.** The data directory records such copies, and a start loads them as hidden. Each check of the disk repeats the write. Offering
nothing before the first review was rejected: after every start, searches would be *complete* without the mirror's files.

**Cost.** The document `mirror-retractions`. It has the hash of a purged file for as long as the disk has the copy.

**Test.** `copy_that_the_disk_refused_to_hide_or_delete_is_not_offered_after_a_restart`.

**Open.** If the data directory refuses writes too, no disk has any trace of the withdrawal. The next start cannot differ from that of a
mirror that was offline, so no fix is possible: `known_issue_mirror_that_can_write_nothing_forgets_a_withdrawal_at_a_restart`.
