# A tag that was read in part passed as clean (a limit of the design)

**Found by** an independent test of the review of metadata.

**Symptom.** These had no flag: frames behind a wrong ID3 frame size, a picture or a comment in an ID3 chapter, Windows-1251 text in FLAC,
Speex and WebM, a second INFO list of WAV, an old name in CP866 capitals, a tag in the third part of a joined MP3 file, and an Ogg chain
that starts and ends with the same jingle. An ID3 tag with 16,000 user-defined frames took 2.5 s.

**Cause.** The libraries skip what they cannot read, and report success. CP866 capitals counted as punctuation. A joined file was probed at
one offset. lofty compares each frame with all earlier ones.

**Fix.** `containers/id3.rs` requires valid frames up to the padding, at most 2,048, and no disclosure in a chapter. `containers/vorbis.rs`
reads comments in any encoding, as the Matroska reader now does. A list of fields that exceeds a limit is flagged. All bytes behind the
audio that a Xing header announces are searched for a tag, and the whole file if it has no such header.
Ogg is probed in its first 64 pages, its middle and its end.

**Cost.** More new files need `share accept`, and the tags of all files are read again once. A preview reads all of an MP3 or AAC file
without a Xing header, and indexing reads a new one twice. A tag inside the audio that a repaired Xing header announces, or in an Ogg stream
between the probes, is not seen: a preview would have to read the whole library.

**Test.** In `tags/tests.rs`: `id3_tag_that_is_not_read_whole_needs_a_review`, `picture_or_comment_in_a_chapter_needs_a_review`,
`text_in_a_legacy_encoding_is_not_dropped`, `third_joined_part_is_unchecked`,
`tag_of_a_joined_part_is_unchecked_without_a_xing_header` and `tag_with_too_many_frames_is_unchecked`.
`known_issue_tag_of_a_joined_part_is_missed_if_the_xing_header_covers_it` shows what stays open.
