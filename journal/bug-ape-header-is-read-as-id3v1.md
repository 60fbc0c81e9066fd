# The header of an APE tag is read as an ID3v1 tag (open)

**Found by** a test of the review of metadata.

**Symptom.** A file whose APE tag has exactly 131 bytes gets a garbled title and a false flag.

**Cause.** The `TAG` of `APETAGEX` then lies where an ID3v1 tag starts.

**Fix.** None. Excluding that signature in Vesna's own reader was tried. lofty makes the same mistake, and then finds no APE tag.

**Cost.** None.

**Test.** `known_issue_header_of_an_ape_tag_is_read_as_id3v1`.
