# A withdrawn original was offered over its accepted redaction

**Found by** an independent test of the sketches.

**Symptom.** A retagged original that overwrote its shortened version was offered with the removed passage.

**Cause.** Any content that was similar to the accepted one counted as its edit.

**Fix.** Each sketch has a mark with the length of its audio. An edit needs a review if its sketch is closer to a restricted one than to its
predecessor, or if both its audio and the restricted audio are over 512 bytes longer than the predecessor's. The sketches alone miss most
cuts of 1%. A short passage that was silenced in place changes no length, so its return is noticed only by chance.

**Cost.** One more mark for each sketch. A further cut of a redaction occasionally needs `share accept`.

**Test.** `retagged_original_needs_a_review_if_it_overwrites_its_accepted_redaction` in `similar_files.rs`.
