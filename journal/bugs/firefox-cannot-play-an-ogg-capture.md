# Firefox ended a capture of an Ogg broadcast at once, and marked it

**Found by** an independent test of the page in Firefox.

**Symptom.** A file whose first timestamp is 7,200 s ended without a sound, and was marked as listened. In Chromium, an Ogg FLAC capture of 100 s showed 3,100 s.

**Cause.** The fix for [wrong durations](player-takes-a-wrong-duration.md) added the first timestamp to every seek, which only Chromium expects, and its tests ran only there. The node did not read the sample rate of Ogg FLAC.

**Fix.** The page adds the timestamp only if the browser's duration includes it. The node reads Ogg FLAC too.

**Cost.** The first seek waits until the browser has read the headers.

**Test.** The three captures in `tests/browser/support/timelines.js`, which run in Chromium and in Firefox.
