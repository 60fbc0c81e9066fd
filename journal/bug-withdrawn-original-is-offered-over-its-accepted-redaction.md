# A withdrawn original was offered over its accepted redaction (partly fixed)

**Found by** an independent test of the sketches.

**Symptom.** A retagged original that overwrote its shortened version was offered with the removed passage.

**Cause.** Any content that was similar to the accepted one counted as its edit.

**Fix.** Each sketch has a mark with the length of its audio. An edit needs a review if its sketch is closer to a restricted one than to its
predecessor, or if both its audio and the restricted audio are over 512 bytes longer than the predecessor's. The sketches alone miss most
cuts of 1%. A short passage that was silenced in place changes no length, so its return is noticed only by chance.
An independent test then got 10 of 200 originals past a redaction that was longer, so a return to the restricted length counts too.

Another cut of the same length can restore a passage too. Withholding every edit that has the original's length was tried, and withheld
the retag of an accepted whole copy. An exact hash of the audio was not tried.

**Cost.** One more mark for each sketch. A further cut of a redaction occasionally needs `share accept`, and added audio always does
(`known_issue_added_jingle_unshares_an_accepted_cut`), since a sketch cannot tell it from a short restored passage.

**Test.** `retagged_original_needs_a_review_if_it_overwrites_its_accepted_redaction` and
`retagged_original_needs_a_review_if_it_overwrites_a_longer_redaction` in `similar_files.rs`.
