# A crafted tag ended the node at every start

**Found by** an independent test with malformed files.

**Symptom.** An MP3 file of 133 kB with 4,000 nested chapters, only copied into a share, aborted the node, again after each start. A compressed frame of 123 kB took 644 MB. A tag of 200,000 frames stopped indexing and the shutdown for over a minute.

**Cause.** The libraries that read tags ran in the node, which could catch only their panics.

**Fix.** [They run in a child process](../tag-isolation.md) with limits on memory and CPU time. A file that ends it is flagged.

**Cost.** See there.

**Test.** `tag_that_exhausts_a_parser_flags_only_its_file`.
