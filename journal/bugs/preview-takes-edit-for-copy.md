# The preview took an edit of the same size for a copy

**Found by** an independent test of the page.

**Symptom.** With a WAV file unchecked, its edit with a silenced name was called a copy, could not be checked, and was withdrawn.

**Cause.** [The fix of the preview](preview-differs-from-share.md) grouped files by their size and three samples.

**Fix.** Those only select the files to hash. Each is hashed as it is listed, so the preview still shows progress and can be cancelled.

**Cost.** A preview reads all files that have a copy in the same share.

**Test.** `withdrawals::preview_takes_no_edit_of_the_same_size_for_a_copy`.
