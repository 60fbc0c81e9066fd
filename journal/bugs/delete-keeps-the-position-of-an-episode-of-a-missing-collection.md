# Delete kept the position of a recording that a missing collection lists

**Found by** an independent test of [the fix for moved collections](moved-collection-loses-its-positions.md), which had caused it.

**Symptom.** A user deleted a collection's directory by hand, fetched one episode singly, listened, and deleted it in Vesna. Its position stayed on the disk.

**Cause.** A collection without any file keeps the playbacks of the files that it has not declined. Deleting a download outside the collection declines nothing.

**Fix.** The deletion of a content's last download erases its playback itself.

**Test.** `position_is_erased_with_a_deleted_download_that_a_missing_collection_lists`.
