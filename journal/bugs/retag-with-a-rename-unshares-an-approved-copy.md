# A retag with a rename unshared an approved copy

**Found by** an independent test of the sketches.

**Symptom.** The shared copy of a download became `unreviewed`.

**Cause.** The approval was taken only from the entry at the same path, and a scan removes the old entry before it reads the file.

**Fix.** A mark links the exact file identifier to the previous content until the file is read.

**Cost.** Without exact identifiers, as on exFAT, the file still needs `share accept`. A preview before the scan shows it as unreviewed.

**Test.** `approved_copy_stays_offered_after_a_retag_with_a_rename` in `similar_files.rs`.
