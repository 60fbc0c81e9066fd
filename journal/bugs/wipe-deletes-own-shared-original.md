# The wipe deleted the user's own original

**Found by** an independent test of the operator's tools.

**Symptom.** After `get HASH --output SHARE` had found the user's own file there, `wipe --downloads` deleted it.

**Cause.** A file that a request found at its destination got the same record as one that the node had created.

**Fix.** Each record has an `Origin`. A found file is never deleted, forced or not, is not offered as a download, and is named as kept.
Earlier releases did not record the difference, so a file of theirs without a completion counts as the user's own if it is in the
library. One outside the library cannot be told from a download of 12702c6, and is still deleted if it has the requested content.
Keeping all of those was rejected, since the wipe would leave every download of 12702c6.

**Cost.** Version 2 of `restrictions.vesna`. Version 1 decodes unchanged.

**Test.** `download_identity::file_that_a_request_has_found_at_its_destination_is_never_deleted`, with Delete, `--force`,
`--all-copies` and both wipes. Before, the original was gone.
bug-own-file-found-by-earlier-release-is-deleted.md has the files outside the library.
