# The player moved seeks that Chromium would have made exactly

**Found by** an independent test of the page, with a tone that encodes the time.

**Symptom.** Continue at 200 s sounded at 160 s in an AAC file, at 268 s in a truncated MP3 file, and at 239 s in one with trailing zeros.

**Cause.** The page scaled every seek whenever the browser's duration was wrong, although the seek is often right even then. Its tests read only the page's own clock.

**Fix.** The scaling is deleted, and [the node supplies the missing header](../seeking-in-the-player.md).

**Cost.** See that decision.

**Test.** `Trailing zeros.mp3` in `tests/browser/timeline.test.js`, which now measures the tone, and `header_of_a_joined_or_truncated_file_is_replaced`.
