# A withdrawn directory's copy offered its other subdirectories

**Found by** an independent test of the sketches.

**Symptom.** New files of the copy were offered unless they were beside a known member.

**Cause.** Only the member's parent counted as the copy's target.

**Fix.** Every directory up to the copy's root does, and so do their subdirectories that offer no file.

**Cost.** If the root is the share, that includes an unrelated directory which the same scan finds, and every directory after the loss of
the index. Those need `share accept`.

**Test.** `new_files_of_a_copied_withdrawn_directory_need_a_review_at_any_depth` in `similar_files.rs`.
