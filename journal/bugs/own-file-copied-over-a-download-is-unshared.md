# Copying a shared file over a download unshares it (ended in 0.3.0)

**Found by** an independent test of everyday use.

**Symptom.** The untouched original in the share was no longer offered.

**Cause.** The download's new content counted as an edit, and was restricted under every path.

**Failed attempt.** Content that a share already had under another path was not marked as downloaded. That
[offered copies of retagged downloads](copies-of-retagged-downloads-are-offered.md), which is worse, so it was reverted.

**Test.** `edited_downloads::known_issue_own_file_is_copied_over_a_download`.
