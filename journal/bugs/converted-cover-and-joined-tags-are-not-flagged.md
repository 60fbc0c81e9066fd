# A converted cover and the tags of a joined part were not flagged

**Found by** an independent test of the review of metadata.

**Symptom.** FFmpeg kept a cover as a video track, and `cat` kept the comment of a second recording. Both were offered without a review.

**Cause.** No parser looked at the list of tracks, or beyond the first stream.

**Fix.** A video track counts as a picture. An Ogg file whose last page is of a later stream is flagged as not checked, and so is an MP3
file with a tag where its Xing header says that it ends.

**Cost.** Every new video needs `share accept`. Without a Xing header, a joined tag is inside the audio stream, which the preview does not
read.

**Test.** `joined_recording_with_its_own_tags_is_unchecked` in `tags/tests.rs`, and
`preview::comments_locations_encoders_and_pictures_are_flagged` with `video.*`.
