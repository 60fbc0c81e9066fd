# An encoded or wrapped damaged link was skipped

**Found by** an independent test of the operator's tools.

**Symptom.** Beside a valid link, `vesna%3AHASH`, `vesna : HASH`, a wrapped hash that lacked a digit, and a shortened one gave no error.

**Cause.** The check looked at single words, and at the plain colon only.

**Fix.** It also looks across line breaks, at an ellipsis, and at the other spellings of the colon.

**Cost.** None.

**Test.** `content_link::tests::encoded_wrapped_or_shortened_link_beside_a_valid_one_is_refused`.
