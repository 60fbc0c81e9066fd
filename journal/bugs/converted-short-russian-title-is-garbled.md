# A converted title of short Russian words was garbled

**Found by** an independent test of the review of metadata.

**Symptom.** FFmpeg's conversion of the Windows-1251 title `Ты и я` was published as `Òû è ÿ`. A regression of 1518552.

**Cause.** A Unicode tag counted as misread only with three non-ASCII characters in a row.

**Fix.** It also does if all its non-ASCII words are Russian in a legacy encoding, and one has a vowel and another letter.

**Cost.** A title of two accented letters alone may be taken for Russian. `«Öö»` and `Fuß«` are still decoded wrongly.

**Test.** `converted_title_of_short_russian_words_is_decoded` in `tags/tests.rs`.
