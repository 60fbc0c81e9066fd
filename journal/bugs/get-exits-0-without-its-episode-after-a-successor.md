# `get` exited with 0 without its episode

**Found by** an independent test of the fix for replaced editions.

**Symptom.** A second `get` opened an edition that had dropped the `--only` path of the first, which succeeded.

**Cause.** `get` followed any collection that had taken its directory.

**Fix.** Only a stable link follows another edition, and its paths are checked at the end. An edition that renames a running file requests it.

**Cost.** `get` of a hash link fails even if the newer edition has all of its files.

**Test.** The three tests `edition_replacement::get_…`, and `replacement::running_file_that_the_next_edition_renames_stays_requested`.
