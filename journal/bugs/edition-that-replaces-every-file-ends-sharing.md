# An edition that replaced every file ended the sharing of its collection

**Found by** an independent test of everyday use.

**Symptom.** After the publisher had corrected a tag in every episode, a listener who shared the collection offered none of it.

**Cause.** The sign of consent was a shared download in the directory, and the node had moved all of those to `Title (retracted)`.

**Fix.** Those count too.

**Cost.** None.

**Test.** `edition_that_replaces_every_file_is_offered`.

**Regression.** A retracted file then also shared a directory that the user had deleted and fetched again. It now counts only if the
directory is older than the retracted one, and a retraction no longer removes an empty directory that is a share:
`retracted_file_shares_no_directory_that_was_deleted_and_fetched_again`. On a file system without creation times, the sharing still ends.

The wipe then left that empty directory, with its title. It now removes one that has changed since the retraction:
`wipe_removes_a_shared_directory_that_a_retraction_has_emptied`.
