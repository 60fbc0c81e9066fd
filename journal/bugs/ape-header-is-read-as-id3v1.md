# The header of an APE tag was read as an ID3v1 tag

**Found by** a test of the review of metadata.

**Symptom.** A file whose APE tag had exactly 131 bytes got a garbled title and a false flag.

**Cause.** The `TAG` of `APETAGEX` then lies where an ID3v1 tag starts.

**Fix.** Vesna's own reader excludes that case. That alone did not help, since lofty makes the same mistake and then finds no APE tag. So
lofty's seek to the ID3v1 tag fails in such a file, which it takes for the absence of that tag.

**Cost.** The tags of all files are read again once.

**Test.** `header_of_an_ape_tag_is_not_read_as_id3v1`.
