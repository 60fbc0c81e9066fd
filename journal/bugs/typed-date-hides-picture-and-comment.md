# A typed date hid a picture and a comment

**Found by** an independent test of the review of metadata.

**Symptom.** An MP3 or WAV file with the date `09.01.1987` had no flag, and was offered with its photo without a review.

**Cause.** lofty failed on the date, and its failure counted as nothing found if another parser had succeeded.

**Fix.** lofty runs again in its relaxed mode. If that fails too, the tag is flagged as not checked, and needs a review.

**Cost.** A new file with a damaged tag needs `share accept`. The tags of all files are read again once. Files that are offered already stay
so.

**Test.** `bad_frame_hides_no_picture_or_comment` in `tags/tests.rs`. WAV, AIFF and AAC had lost their searchable tags for the same reason:
`typed_date_does_not_drop_the_other_tags_of_wav`.
