# After a lost disk, the custodian served the uncut version of a later correction

**Found by** the [tests of the manual's procedures](../procedure-tests.md).

**Symptom.** A publisher corrected an episode after the last backup, lost the disk, and shared an older copy of the recordings. The custodian at once served the uncut version, and withheld the corrected one.
An old disk image did the same, and so did `deposit recover` of the wrong one of two files with one name.

**Cause.** [The record of a replaced version](replaced-version-is-accepted-again.md) was only in the library and its backup. A restored node took withdrawals and release times from the manifest, but no corrections.

**Fix.** A merge that hides a recording whose location a visible one has gives the library that correction, before the library is applied to the manifest. Only a command that names the file ends it. The manifest's format is unchanged.

An independent test of that fix found two more cases. A backup that had the old version as missing made the merge skip it, so the merge now also takes a correction whose new version it did not know.
A rename of the correction separates the two locations, and **that case is open:** `known_issue_restore_undoes_a_correction_that_was_renamed`. We gave a replaced version its successor's location, and undid
that after a further independent test: the withdrawal of the directory that a correction had left then missed the uncut version, which was served without any fault. Marking the old entry itself would
cover both, and changes the manifest.

**Rejected.** Deciding that at each update, which cannot tell a restored node from one whose user has undone the correction. Treating it as a withdrawal, which would also hide the corrected version at that path.

**Cost.** A correction whose new version was deleted afterwards leaves no trace in the manifest, so its old version counts as missing.

**Test.** `procedures::lost_disk_with_a_custodian_and_an_old_copy_of_the_recordings`, and `deposit_restores::…_does_not_undo_a_correction…`.
