# A Unicode tag was decoded again as 8-bit text

**Found by** an independent test of the review of metadata.

**Symptom.** The UTF-8 title `«Svoboda»` was published as `ŤSvobodať`, and no search found it.

**Cause.** Every text without a character above U+00FF counted as 8-bit, since the parsers do not report a tag's encoding.

**Fix.** Tags stay as they are if the file has each of them in UTF-8 or UTF-16. A text that is valid UTF-8 as bytes, or has three non-ASCII
characters in a row, is still decoded, since converters store misread Cyrillic as Unicode.

**Cost.** For such a tag, up to 256 KiB at each end of the file are searched. A tag that is further inside is guessed at as before.

**Test.** `unicode_tag_is_decoded_again_only_if_a_converter_has_misread_it` in `tags/tests.rs`.
