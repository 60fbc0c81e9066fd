# An edition keeps the old name of a pinned file that has moved

**Found by** an independent test of the fixes to publishing.

**Symptom.** A pinned file was moved out of a collection and renamed. Each new edition listed it under its old name.

**Cause.** The rule that keeps pinned episodes looked for the content only inside the collection.

**Fix.** A pinned file stays only if the library has it under no other path, and no correction has replaced it.

**Cost.** A deleted, pinned episode leaves the edition if another shared directory has a copy of it.

**Test.** `deposit_origins::edition_drops_the_old_name_of_a_pinned_file_that_has_moved`.
