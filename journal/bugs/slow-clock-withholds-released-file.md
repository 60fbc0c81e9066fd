# A slow clock withholds a file that was deleted after its release (ended in 0.3.0)

**Found by** an independent test of scheduled releases.

**Symptom.** An episode was released while its publisher was off, and was then deleted. The publisher started with a clock before the
release time, and the episode was withheld. The custodian keeps it.

**Cause.** Without a link, the publisher's clock says whether the deletion preceded the release.

**Fix.** None. Ending the withholding when the custodian reports the release was rejected: it would also publish a file that was deleted in
time, whose withholding arrived late.

**Cost.** None.

**Test.** `deposit::tests::schedule::known_issue_slow_clock_withholds_a_file_that_was_deleted_after_its_release`.
