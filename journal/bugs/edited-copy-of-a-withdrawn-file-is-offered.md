# An edited copy of a withdrawn file was offered (ended in 0.3.0)

**Found by** independent tests of withdrawals.

**Symptom.** A withdrawn file or a download was offered if a copy was retagged outside the shares and moved in, or if an editor changed its
inode, name and directory at once.

**Cause.** Only the exact hash, the path and the identifier linked a file to a restriction.

**Fix.** Each withdrawn or downloaded content has a mark with a keyed MinHash sketch of its audio: 32 buckets of 3 bits, over all windows of
64 bytes. Every new or changed file of a share is compared with those, and is `unreviewed` if 23 buckets agree. Tags and pictures are
skipped, repeated bytes count once, and the measure is symmetric, so a cover, silence or a withdrawn jingle withholds no episode. A sketch
restricts only while its content is restricted. An accepted file keeps its own sketch, which approves its next edit.

Samples at fixed offsets were rejected, since a cut moves them. So was a match on any one common passage, which every jingle is. For the
same reason an excerpt cannot be recognized, and a copy that is encoded again has no bytes in common.

**Cost.** A download and a withdrawn file are read once more, for the sketch up to 2 GiB, and after an upgrade too. So is each new file
of a share, once a sketch exists. A withdrawn file has two more marks, and a download one. A redacted version of a withdrawn recording needs
`share accept`. So does the next edit of an offered file, once, if a similar one has been withdrawn or downloaded since it was indexed. The
preview of a new share does not read whole files, so it can show a file that is then withheld.

**Test.** `similar_files.rs`, the tests of `sketch.rs`, and in `withdrawals.rs`
`copy_of_a_withdrawn_file_needs_a_review_after_an_edit_outside_the_shares` and
`resaved_withdrawn_file_needs_a_review_under_another_name_in_another_directory`. Before, the edits were listed as offered.
`known_issue_excerpt_of_a_withdrawn_file_is_offered` shows what is open.
