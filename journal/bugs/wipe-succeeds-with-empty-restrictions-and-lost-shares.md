# The wipe succeeded with empty restrictions and lost shares

**Found by** an independent test of the fixes to the wipe.

**Symptom.** With an empty restrictions.vesna and no shares.vesna, `wipe --downloads` left a download, with status 0.

**Cause.** `DetachedDownloads::read` dropped the error of the shares, so the directory counted as that of an earlier release.

**Fix.** It keeps the error, and the restrictions then count as damaged.

**Cost.** None.

**Test.** `wipe::wipe_fails_with_empty_records_and_lost_shares`.
