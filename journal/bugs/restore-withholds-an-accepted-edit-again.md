# A restore withheld an accepted edit again

**Found by** an independent test of the sketches.

**Symptom.** After a restore and `share add`, the published edit of an excluded recording was `unreviewed`.

**Cause.** A backup has the sketches but no acceptances, and a new share accepted no similar file.

**Fix.** Unrestricted content with a sketch gets an `ApprovedContent` mark, which a backup has. It offers nothing itself, but lets a new
share accept exactly that content.

**Cost.** One mark for each such content.

**Test.** `new_share_offers_only_the_accepted_edit_after_a_restore` in `similar_files.rs`.
