# After a restart, the withdrawal of a renamed directory leaves its pinned file public

**Found by** an independent test of the fixes to publishing.

**Symptom.** A directory with a pinned, deleted file was renamed, and gained an entry. After a restart, `share remove` of it succeeded, and the custodian went on serving the pinned file.

**Cause.** A rename was inferred from change times, and the time at which a scan had last seen a file was only in memory.

**Fix.** Each new entry stores 32 bits of its directory's identifier, which are the inode and the creation time. A withdrawal compares the directories below its path with those of the entries that are not offered.
That needs no surviving file and no change time. The field fits into the padding of an entry.

A second test renamed a directory that had only subdirectories, and so no identifier in any entry. A subdirectory now stands for its parent too, if it is no older than that and its last change was not its own move.
That is an inference: it misses a subdirectory that was once moved there, and takes one that was moved into an older directory and then changed. An identifier for each ancestor would be exact, but needs a table that outlasts the entries.

**Cost.** One `stat` for each accepted file, and one pass over the entries for each withdrawal of a directory. Entries of 0.3.0, and those on FAT or on a disk that was copied, have only the change times. Windows was not tested.

**Tests.** `deposit_origins::removal_of_a_renamed_directory_withholds_its_pinned_file_after_changes_and_a_restart` and `removal_of_a_renamed_directory_withholds_the_pinned_file_of_a_deleted_subdirectory`.
