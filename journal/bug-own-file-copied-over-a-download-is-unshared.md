# Copying a shared file over a download unshared it

**Found by** an independent test of everyday use.

**Symptom.** The untouched original in the share was no longer offered.

**Cause.** The download's new content counted as an edit, and was restricted under every path.

**Fix.** Content that the user already shares under another path is not marked as downloaded, as at the completion of a download. The file
at the download's path stays left out.

**Cost.** None.

**Test.** `edited_downloads::own_file_stays_offered_after_it_is_copied_over_a_download`.
