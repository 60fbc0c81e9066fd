# A name under an unknown key was offered without a flag

**Found by** independent tests of publishing and of the page.

**Symptom.** After the title and the artist were made neutral, a file with a name in its track title, sort artist, performer, publisher, chapter title or a custom tag was offered, and the preview showed nothing. So was a joined recording behind a Xing header, or in the middle of an Ogg file.

**Cause.** The reader had a list of revealing keys, and took every other key, chunk, box and track for clean.

**Fix.** The lists now name what is harmless: `tags/harmless.rs` for keys, and `containers/objects.rs` for the parts of a container. Other text is flagged unless searchers are shown its words, or it is as generic as "Chapter 3". Hashing searches all of the audio for a joined part.
Doing that in the preview too was rejected, since it would read a whole library before it showed anything.

The test found two cases that nobody had reported: the name of an MP4 track's handler, and the APE tag of a format that has no parser.
An independent test of the fix found three more, which are flagged now: a name as the genre, as the description of a frame, and in a text with a replacement character.

**What remains.** A file in a format that is not recognized at all is not flagged, since nothing tells it from plain audio or text.

**Cost.** More files are flagged, and a programme whose chapter titles change is asked about at each `publish`. The first start reads every file's tags again, and offers each once that is done. Files that were accepted stay accepted.

**Test.** `tests/browser/hidden-tags.test.js` has FFmpeg store a name in 15 ways in 15 formats. `text_under_any_key_is_flagged_unless_it_is_shown_or_harmless` and `joined_part_is_unchecked_wherever_it_is` cover what FFmpeg does not write.
