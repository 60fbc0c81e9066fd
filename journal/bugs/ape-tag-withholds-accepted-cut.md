# An APEv2 tag withheld an accepted cut

**Found by** an independent test of [the digest of the audio](withdrawn-original-is-offered-over-its-accepted-redaction.md), which had
caused it.

**Symptom.** An accepted cut of a withdrawn MP3 file needed a review again after a tagger added ReplayGain values in an APEv2 tag.

**Cause.** The size in the tag's footer omits the tag's header of 32 bytes, which so counted as audio.

**Fix.** The range of the audio ends before that header.

**Cost.** None.

**Test.** `audio_range_excludes_an_ape_tag_and_its_header`.
