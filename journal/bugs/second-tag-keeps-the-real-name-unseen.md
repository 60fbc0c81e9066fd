# A second tag kept a real name unseen

**Found by** an independent test of the review of metadata.

**Symptom.** After a tagger had replaced the artist in ID3v2, the preview showed only the new one. RIFF INFO, APE or ID3v1 still had the old
one.

**Cause.** Each field came from the first tag that had it, and the other values were dropped.

**Fix.** A title, artist or album is flagged if it has a word that the shown ones lack, in each of the usual encodings.

**Cost.** A new file whose tags disagree, also by a transliteration, needs `share accept`.

**Test.** `artist_in_a_second_tag_is_flagged_unless_it_is_the_shown_one` in `tags/tests.rs`.
