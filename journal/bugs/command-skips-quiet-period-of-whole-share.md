# A command skipped the quiet period for its whole share

**Found by** reading, in an independent test of downloads and editions.

**Symptom.** `collection create` for one directory could offer a half-copied file in another.

**Cause.** The scan knew only which shares were waited for.

**Fix.** It knows the paths that the commands named.

**Cost.** None.

**Test.** `collections::collection_spares_only_the_files_in_its_directory_the_quiet_period` in the store.
