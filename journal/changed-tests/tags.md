# A test changed with the list of harmless tags

`tag_with_too_many_frames_is_unchecked` filled its 16,000 frames with text under an unknown key, which [is now flagged by itself](../bugs/unknown-tag-passes-as-clean.md). They have a harmless key instead, so their number is
still the only reason for the flag.
