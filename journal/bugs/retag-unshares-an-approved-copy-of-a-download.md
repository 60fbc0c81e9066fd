# A retag unshared an approved copy of a download

**Found by** an independent test of 6f22137.

**Symptom.** A copy that was shared with `--downloads` was left out after it and the download had got the same tag.

**Cause.** The grant left the mark on the download's own file identifier, which restricted that file's next content.

**Failed attempt.** The grant removed that mark. An independent test showed that the approval then outlasted the copy, as in fb2d487: a
later copy of the retagged download was offered without a command.

**Fix.** The download keeps its mark, and the approval passes from the approved file to each of its own edits.

**Cost.** One mark for each edit of an approved file. A later copy with exactly an approved content is offered.

**Test.** `approved_copy_stays_offered_after_it_and_its_download_are_retagged` and `approval_of_a_deleted_copy_offers_no_retagged_copy` in
`edited_downloads.rs`. Before, the second listed the later copy as offered.
