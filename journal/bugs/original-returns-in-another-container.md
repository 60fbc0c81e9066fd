# A withdrawn original was offered over its accepted cut in another container

**Found by** an independent test of the library.

**Symptom.** An Opus file was cut into WebM and accepted. The uncut export then overwrote it, and was offered.

**Cause.** The compared lengths included the containers' headers, so the original counted as shorter than its cut.

**Fix.** [The digest of the audio](withdrawn-original-is-offered-over-its-accepted-redaction.md) has replaced the lengths. The script of the
finder then found 0 of 8 originals.

**Cost.** None besides that of the digest.

**Test.** `similar_files::original_in_a_larger_container_needs_a_review_if_it_overwrites_its_accepted_cut`. It was written after the fix,
and not run without it.
