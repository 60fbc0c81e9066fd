# The tests of timelines run in both browsers, and measure the sound

The cases of `tests/browser/timeline.test.js` moved to `support/timelines.js`. Each keeps its assertions on the slider, the duration and the stored playback, and adds the pitch of a tone (Chromium) and the audio that remains after a seek (both).
The recordings have 300 s instead of 120 or 600.

One assertion is gone: that Chromium's own duration of the MP3 file is below the position. It showed that the fixture provoked a wrong estimate, and the [supplied header](../seeking-in-the-player.md) now makes that duration right.
