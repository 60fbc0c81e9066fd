# The wipe keeps a download of 0.2.0 that was touched before the upgrade (ended in 0.3.0)

**Found by** an independent test of the fixes to the wipe.

**Symptom.** The wipe names the download as a possible own file, keeps it, and fails.

**Cause.** [An earlier fix](original-that-replaced-a-download-before-the-upgrade-is-deleted.md) keeps a file that was last written
after the recorded completion.

**Fix.** None. A running fb2d487 recorded the new identity both of a touched download and of an original that was moved over it. A creation
time before the completion fits a touched original too. Accepting either would delete originals again, which is worse.

**Cost.** None.

**Test.** `known_issue_download_of_0_2_0_that_was_touched_before_the_upgrade_is_kept`.
