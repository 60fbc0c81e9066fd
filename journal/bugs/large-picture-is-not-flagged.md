# Some pictures in WMA and Ogg were not flagged

**Found by** an independent test of the review of metadata.

**Symptom.** A cover above 64 KiB in WMA, one of 8 MB in Ogg, and any in Ogg FLAC were offered without a review.

**Cause.** The header extension of ASF was not read. Pictures came from lofty alone, which failed on those Ogg files.

**Fix.** That extension is read, and Symphonia's pictures count too.

**Cost.** None.

**Test.** `preview::comments_locations_encoders_and_pictures_are_flagged`, with `picture.wma` and `picture.oga`.
