# The wipe reported success although a download could remain (a limit of the design)

**Found by** the list of the previous release's known issues.

**Symptom.** `wipe --downloads` exited with 0 after a download was moved to the trash or to another directory.

**Cause.** Such a file leaves the same tombstone as one that was deleted by hand, and the count of those did not affect the status.

**Fix.** The status is 1 unless every recorded download is known to be deleted. The file itself is still not found: that needs a search
of every disk, during an emergency. A locked node's wipe cannot read the records, and no deleted file is overwritten.

**Cost.** Whoever has deleted a download by hand in the last 90 days gets status 1.

**Test.** `deletion::wipe_counts_the_downloads_that_it_cannot_find`, which expected status 0 before.
`download_identity::known_issue_wipe_leaves_a_download_that_was_moved_to_another_directory` shows the rest.
