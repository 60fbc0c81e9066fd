# An edit of a withdrawn file is offered if it overwrites an offered file (ended in 0.3.0)

**Found by** a review of the fix for retagged files.

**Symptom.** An edit of a withdrawn file or a download is written into the inode of an offered file. It is offered, even if the original is
deleted at that moment.

**Cause.** The scan sees the same as for [a retag beside a deleted file](retag-beside-a-deleted-download-is-withheld.md). An unedited
copy is recognized by its content.

**Failed attempt.** Withholding each such edit took retagged episodes off the network in plain use.

**Fix.** The edit is [recognized by its audio](edited-copy-of-a-withdrawn-file-is-offered.md). Below 1 KiB, that is impossible: unrelated
files may have so many bytes in common.

**Cost.** That of the sketches.

**Test.** `similar_files::edit_of_a_withdrawn_file_needs_a_review_if_it_overwrites_an_offered_file`.
`withdrawals::known_issue_edit_of_a_withdrawn_file_below_1_kib_overwrites_an_offered_file` shows what is open.
