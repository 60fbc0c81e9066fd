# A deleted download left its marks after a copy was shared

**Found by** an independent test of the sketches.

**Symptom.** The record kept the keyed hash, the size and the sketch for 90 days.

**Cause.** `erase_download` found the decision by its `Content` mark, which an approval replaces with `OriginalContent`.

**Fix.** It looks for both.

**Cost.** None.

**Test.** `deletion_erases_the_marks_of_a_download_whose_copy_was_approved` in `similar_files.rs`.
