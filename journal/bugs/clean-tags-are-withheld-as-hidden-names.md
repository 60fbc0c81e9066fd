# Files with only a title and artists were withheld

**Found by** an independent test of the review of metadata.

**Symptom.** Files tagged by `id3v2` or `lame`, or with a user-defined album artist, two WMA artists or MP4 keys, needed a review. A
regression of 74bd137.

**Cause.** A lossy ID3v1 copy did not match the shown value. The other values were read only for the review, and so counted as hidden.

**Fix.** The comparison includes the low bytes of UTF-16 and letters without diacritics. The other values are shown and searchable.

**Cost.** Those values also become searchable in files that are offered already.

**Test.** `lossy_id3v1_copy_of_the_artist_is_not_flagged` and `user_defined_album_artist_is_shown` in `tags/tests.rs`.
