# Continue lost the position in an unfinished MP3 file without a header

**Found by** an independent test of the page on a slow route.

**Symptom.** After a pause at 522 s, Continue sounded at 438 s, and overwrote the position.

**Cause.** Chromium clamps a seek to its estimate of the duration, and the node described only complete files.

**Fix.** The node [builds a header](../seeking-in-the-player.md) from the part that has arrived. In any format, the target of a seek stays the stored position until the browser has played there.

**Cost.** Play reads what has arrived of an unfinished MP3 file that has no header.

**Test.** `an unfinished MP3 file without a header continues at its true time` in `tests/browser/estimates.test.js`.
