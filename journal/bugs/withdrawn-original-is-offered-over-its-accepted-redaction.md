# A withdrawn original was offered over its accepted redaction

**Found by** an independent test of the sketches.

**Symptom.** A retagged original that overwrote its shortened or silenced version was offered with the removed passage. So was another cut
of the same length.

**Cause.** Any content that was similar to the accepted one counted as its edit.

**Fix.** Each sketch has a mark with a keyed digest of exactly its audio, without tags and the headers of packets and Ogg pages. An edit of
accepted content is offered only if it has the same digest, or if that content had the digest of every similar restricted one, so that
nothing was redacted.

Two attempts failed. Comparing the sketches and the lengths missed a passage that was silenced in place, and another cut of the same length.
Withholding every edit that has the original's length withheld the retag of an accepted whole copy.

**Cost.** Every change of a redaction's audio needs `share accept` (`known_issue_added_jingle_unshares_an_accepted_cut`). So does a retag
that rewrites a Xing header, and one of audio above 2 GiB. The digest takes the mark that had the length, and its highest bit tells them
apart. No release stored a length; where one is stored, it still restricts, and an edit needs a review once more.

**Test.** In `similar_files.rs`: `retagged_original_needs_a_review_if_it_overwrites_a_silenced_passage`,
`other_cut_of_the_same_length_needs_a_review_if_it_overwrites_an_accepted_cut`,
`retagged_original_needs_a_review_if_it_overwrites_its_accepted_redaction` and
`retagged_original_needs_a_review_if_it_overwrites_a_longer_redaction`.
