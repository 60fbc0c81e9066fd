# A short Unicode title is decoded as Russian (open)

**Found by** an independent test of the review of metadata.

**Symptom.** `§ 5 Gesetz`, with a no-break space, is published as `за5 Gesetz`.

**Cause.** Converters store Russian 8-bit titles as Latin-1 characters, so such text is decoded again if it gives a Russian syllable.

**Fix.** None. Trusting every short Unicode title was tried, and garbled converted ones such as `Ты и я`.

**Cost.** None.

**Test.** `known_issue_short_unicode_title_is_decoded_as_russian`.
