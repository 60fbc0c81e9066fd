# An edit of a withdrawn file is offered if it overwrites an offered file (open)

**Found by** a review of the fix for retagged files.

**Symptom.** An edit of a withdrawn file or a download is written into the inode of an offered file. It is offered, even if the original is
deleted at that moment.

**Cause.** The scan sees the same as for [a retag beside a deleted file](bug-retag-beside-a-deleted-download-is-withheld.md). An unedited
copy is recognized by its content.

**Fix.** None. Withholding each such edit was tried, and took retagged episodes off the network in plain use.

**Cost.** None.

**Test.** `withdrawals::known_issue_edit_of_a_withdrawn_file_overwrites_an_offered_file_in_place`.
