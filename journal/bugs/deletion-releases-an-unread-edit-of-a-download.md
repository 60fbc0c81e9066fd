# Deleting a download released an edit of it that was not read yet

**Found by** an independent test of the library.

**Symptom.** A retag that was saved in a share up to 10 s before `download delete` was offered.

**Cause.** The next scan erased the download's sketch while the retag was in its quiet period.

**Fix.** The decisions on a deleted download expire only at a scan that finds no new, readable file of 1 KiB or more in a share. The log is
purged then.

**Cost.** The keyed hash and the sketch stay on disk while a file in a share is being written, or opens but cannot be indexed. A copy that is
put into a share meanwhile is withheld as a download, until `share add FILE`.

**Test.** `similar_files::unread_edit_needs_a_review_after_its_download_is_deleted`.
`deletion_erases_the_marks_of_a_download_after_an_unrelated_file_is_read` guards the erasure.

**Related.** The command said that others can fetch an unread exact copy, which stays withheld. It now checks the restrictions on that
content (`similar_files::deletion_reports_an_unread_copy_of_a_download_as_not_offered`).
