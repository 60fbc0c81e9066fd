# An upgrade on exFAT lost the identifiers of withdrawn files

**Found by** an independent test of the fixes to shares and collections.

**Symptom.** A withdrawn file that was retagged and moved while the node was stopped for its upgrade was offered. A review found a relative: the unreviewed files in the index of fb2d487 were not recorded as such while their disk was absent.

**Cause.** Files with a coarse creation time got another identifier, which the stored marks did not match. The relative required the current description version.

**Fix.** A scan tests the former identifier of each new file and each directory that has only a hint, and turns a match into a hint. An entry of any description version is recorded as unreviewed.

**Cost.** On such file systems, one more `stat` for each directory and new file in a scan.

**Test.** `identifier_of_release_fb2d487_becomes_a_hint_of_the_same_directory_only` and `unreviewed_entry_of_an_earlier_description_version_is_remembered` in `vesna-store`. The whole upgrade needs the earlier binary, and was checked only outside CI.
