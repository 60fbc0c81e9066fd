# A rename moved a waiting file to the end of the schedule

**Found by** an independent test of deposits.

**Symptom.** A renamed waiting file was withheld for some milliseconds, and got a new serial. The next release published the following
episode a day early. `deposit release` right after a rename skipped the file, since it [waits for a scan](release-publishes-just-deleted-file.md).

**Cause.** A scan removes the old entry, commits the new one, and offers it after a sample. A sample hashes nothing, so `is_indexing` was
false meanwhile, and the ledger took the unlisted file for a deleted one. It also listed the library and explained absences at two different times.

**Fix.** `Library::explain_absences` reports no deletion while a scan moves the entry, or while another entry with that content is offered or
awaits its sample.

**Limit.** A directory walk that runs at the very moment of a rename can miss the file under both names. It then still counts as deleted
until it is indexed again. That was found by reading, and not reproduced.

**Cost.** A scan holds the hashes of the moved files in memory until it has committed them.

**Test.** `deposit_commands::release_right_after_a_rename_releases_the_file`. It is a race: without the fix, 6 of 20 runs failed.
