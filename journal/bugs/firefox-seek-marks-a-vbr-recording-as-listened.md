# In Firefox, a seek in an MP3 file without a header ended it, and marked it

**Found by** an independent test of the page in Firefox.

**Symptom.** Back 15 seconds at 308 s of 600 ended the recording, erased the position and set the mark. Firefox also could not seek in a FLAC file from a pipe.

**Cause.** The page scaled each seek for Chromium's way of seeking, and took every end for the recording's.

**Fix.** The scaling is deleted, and [the node supplies the missing header](../seeking-in-the-player.md). An end that directly follows a seek to another position keeps that position, sets no mark, and is reported.

**Cost.** See that decision.

**Test.** `Variable rate without a header.mp3` and `From a pipe.flac` in `tests/browser/timeline-firefox.test.js`, and `a position that the browser misses is kept, and not marked` in `estimates-firefox.test.js`.
