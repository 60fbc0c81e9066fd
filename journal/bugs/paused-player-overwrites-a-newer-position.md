# A paused player overwrote a newer position, and a stalled one stayed silent

**Found by** independent tests of the page.

**Symptom.** After more listening on a phone, Play in a paused tab went on from the old position and stored it. And once a source had been away for a minute, the player stayed silent although the download went on.

**Cause.** The player read the stored position only when it loaded a file. A stream that had timed out was a failure that only Play ended.

**Fix.** On Play, the player saves nothing until it has read the position again, and adopts one that it did not write. After a stall, it loads the stream again when the download receives data. A first version did so at any later time and in spite of the Pause key, which a second test pointed out; it now waits five minutes at most.

**Cost.** One request on Play. Two players that both play still overwrite each other, and the later one wins.

**Test.** "a paused player goes on from where another one has stopped" and "playback goes on by itself when its source returns after a minute", in `tests/browser/player.test.js`.
