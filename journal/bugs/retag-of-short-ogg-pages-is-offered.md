# A retag of a withdrawn file with short Ogg pages or MP4 fragments was offered

**Found by** an independent test of the library.

**Symptom.** `ffmpeg -c copy` of a withdrawn Opus file with pages of 100 ms gave a file that was offered without a review. So did a
fragmented MP4 file.

**Cause.** The sketch included the headers of pages and fragments, which a remux changes. Each spoils 64 more windows.

**Fix.** A sketch has only the audio. A new file is also compared by a sketch with those headers, so stored sketches match what they matched
before. [Both sketches are stored](damaged-copy-of-withdrawn-ogg-is-offered.md).

**Cost.** The rolling hash runs twice over these two formats. Stored sketches are not computed again, so they still miss such a remux.

**Test.** `similar_files::remux_of_a_withdrawn_file_with_short_pages_or_fragments_needs_a_review`, and
`stored_sketch_with_the_headers_of_pages_or_fragments_still_matches`.
