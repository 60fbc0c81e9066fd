# A retag unshared an approved copy of a download

**Found by** an independent test of 6f22137.

**Symptom.** A copy that was shared with `--downloads` was left out after it and the download had got the same tag.

**Cause.** The grant left the mark on the download's own file identifier, which restricted that file's next content.

**Fix.** A grant for a copy also removes that mark from the unaltered downloads of its content.

**Cost.** One pass over the download records for each approved copy.

**Test.** `edited_downloads::approved_copy_stays_offered_after_it_and_its_download_are_retagged`.
