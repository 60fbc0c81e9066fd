# An upgrade withheld an offered file after a move

**Found by** an independent test of the review of metadata.

**Symptom.** An MP3 file with a copyright notice that fb2d487 had offered was withheld once it was copied and its original deleted. A
regression of 74bd137.

**Cause.** Only its entry in the index said that it needs no review.

**Fix.** When an offered file becomes flagged with unchanged content, that content is stored as accepted, unless it is restricted or marked
for a review.

**Cost.** One mark for each such file.

**Test.** `offered_content_that_an_upgrade_flags_is_accepted` in `library/job.rs`.
