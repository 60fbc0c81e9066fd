# A copy of a withdrawn Ogg or fragmented MP4 file with a gap was offered (ended in 0.3.0)

**Found by** an independent test of the fix for [short Ogg pages](retag-of-short-ogg-pages-is-offered.md), which had caused it.

**Symptom.** A copy of a withdrawn file with short pages or fragments was offered if it lacked 500 bytes near its start.

**Cause.** All bytes after an invalid header count as audio, later headers too. The stored sketch no longer had any headers.

**Fix.** The sketches with and without the headers are both stored.

**Cost.** One more mark of 16 bytes for each withdrawn or downloaded file of these formats. A copy that is both remuxed into short pages and
damaged can still match neither.

**Test.** `similar_files::copy_of_a_withdrawn_file_with_short_pages_or_fragments_and_a_gap_needs_a_review`.
`known_issue_damaged_remux_of_a_withdrawn_ogg_file_is_offered` shows what is open.
