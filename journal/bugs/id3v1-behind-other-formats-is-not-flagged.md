# An ID3v1 tag behind another format was not flagged

**Found by** an independent test of the review of metadata.

**Symptom.** A name and a comment that `id3v2 -1` had appended to a FLAC, Ogg, M4A, WAV, WMA or WebM file were offered without a review.

**Cause.** The libraries read ID3v1 only behind MPEG audio and similar streams.

**Fix.** The review reads it in every format.

**Cost.** Its values are flagged, and are not searchable.

**Test.** `id3v1_name_is_flagged_in_every_format_and_letter_case` in `tags/tests.rs`.
