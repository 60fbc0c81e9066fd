# Delete with all copies deleted the user's own original

**Found by** an independent test of downloads and editions.

**Symptom.** `download delete --all-copies` unlinked a shared original that an earlier `get` had found at its destination.

**Cause.** That of [the same loss in the wipe](wipe-deletes-own-shared-original.md).

**Fix.** A found file is a copy of the kind `own_file`: it is withdrawn and stays. Deleting its own entry erases only the record.

**Cost.** None.

**Test.** `download_identity::file_that_a_request_has_found_at_its_destination_is_never_deleted`. Before, the original was gone.
