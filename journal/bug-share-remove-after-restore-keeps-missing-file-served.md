# After a restore, `share remove` left deleted files served (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** A released file was deleted before a restore. The directory was shared again, and removed or its names hidden. A stranger
still fetched the file, or found it by its directory.

**Cause.** An adopted file has no origin, so no path matched it.

**Fix.** It gets an inferred path in the directory, or else the share, to which at least as many adopted files have returned as are
missing (`Ledger::infer_adopted_origins`).

**Open.** With fewer, the state equals that of a publisher who has lost the disk and recovered a few files, whose archive must stay
served. Only paths in the backup could tell them apart.

**Cost.** The ledger has the optional field `adopted_directory`. The files of a smaller share that was not added again count as missing
from a larger one. They are withheld with it, until their share is added.

**Tests.** `removal_after_a_restore_withholds_the_missing_files_of_its_directory`,
`share_that_is_added_before_the_list_hides_the_directory_name_of_its_missing_file`,
`removal_of_one_recovered_file_keeps_the_archive_served` and `known_issue_removal_after_a_restore_skips_a_majority_of_missing_files`.
