# CAF and RF64 files passed as clean MPEG audio

**Found by** an independent test of the review of metadata.

**Symptom.** Such a file with a comment had no flag, and was offered without a review.

**Cause.** lofty found something like a frame header near the start, and reported a file without tags.

**Fix.** The signature decides. A format without a parser is not checked, and neither is a file without a known signature or any tag.

**Cost.** An untagged MP3 file that starts inside a frame is shown as not checked. It needs no review.

**Test.** `mpeg_frames_in_another_format_do_not_make_it_checked` in `tags/tests.rs`.
