# A retag unshared an approved copy of a download (partly fixed)

**Found by** an independent test of 6f22137.

**Symptom.** A copy that was shared with `--downloads` was left out after it and the download had got the same tag.

**Cause.** The grant left the mark on the download's own file identifier, which restricted that file's next content.

**Fix.** A grant for a copy also removes that mark from the unaltered downloads of its content.

**Cost.** One pass over the download records for each approved copy.

**Test.** `edited_downloads::approved_copy_stays_offered_after_it_and_its_download_are_retagged`.

An independent test of this fix showed a further cost, which fb2d487 has too: the approval outlasts the copy, so a later retagged copy of
the download is offered without a command. No test shows that yet.
