# After a restore, an edition showed a directory that was renamed and hidden

**Found by:** an independent test of recent fixes.

**Symptom.** A stranger got the former directory name from the stable link.

**Cause.** Without the collection's directory, only a path with one of the member's names counted as hidden.

**Fix.** A path with as many directories below a share without directory names counts too.

**Test.** `renamed_and_hidden_directory_withholds_a_released_edition_after_a_restore`.

**Cost.** A copy in a subdirectory of such a share withholds the edition until the original is shared again.
