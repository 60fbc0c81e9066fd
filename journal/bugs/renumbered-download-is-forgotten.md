# Renumbering downloads made the node forget one

**Found by** an independent test of downloads and editions.

**Symptom.** After 03 had become 04, 02 had become 03 and 01 had become 02, deleting all downloads left 04, with status 0. So did the
wipe.

**Cause.** Only a record whose path was absent was searched for, and a record that moved overwrote the one at its new path.

**Fix.** A record is searched for whenever its path has another identity, before that identity is updated, and in the wipe too. A
record that is overwritten leaves a tombstone under its identity. The same held for a download in the trash whose name a later one
took.

**Cost.** None.

**Test.** `download_identity::delete_follows_downloads_that_take_the_names_of_others`,
`wipe_of_a_stopped_node_finds_downloads_that_take_the_names_of_others` and
`wipe_finds_a_restored_download_whose_name_another_has_taken`. Before, both wipes left a file.
