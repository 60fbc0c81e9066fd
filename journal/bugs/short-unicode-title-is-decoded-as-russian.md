# A short Unicode title is decoded as Russian (a limit of the design)

**Found by** an independent test of the review of metadata.

**Symptom.** `§ 5 Gesetz`, with a no-break space, was published as `за5 Gesetz`. `Çà` still is as `За`.

**Cause.** Converters store Russian 8-bit titles as Latin-1 characters, so such text is decoded again if it gives a Russian syllable.

**Fix.** A no-break space beside a digit, and guillemets around a word in lower or title case, are no evidence of a conversion. No fix
is possible for `Çà`: its tag has the same bytes as a converted `За`, which is likelier here. Trusting every short Unicode title was
tried, and garbled converted ones such as `Ты и я`.
Guillemets also kept a short Russian title such as `«Он и я»` from being recognized by its letter case, and are now ignored there.

**Cost.** A converted CP866 title whose only syllable ends in `а` directly before a digit is no longer decoded.

**Test.** `quotation_marks_and_no_break_spaces_of_a_unicode_title_are_no_russian_letters`, and
`known_issue_short_unicode_title_is_decoded_as_russian`.
