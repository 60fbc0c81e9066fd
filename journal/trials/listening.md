# Trial: listening and follows

Model-run tests by a model that did not write the feature. Debug builds on loopback, in lines of 3 to 5 nodes, with uploads limited to 2 or
8 Mbit/s. Chromium ran in English, and Firefox in Russian at 360 px. For `--keep`, the listener's steps were 24 s apart instead of 20 minutes.

## What broke

| Case | Observed | Now |
| --- | --- | --- |
| `download delete` or `wipe` in a terminal while the page has the file open | Firefox kept the audio, unencrypted, in an unlinked `mozilla-temp-*` file for as long as the tab stayed open. After a deletion, both browsers played on and showed the title. | The player asks the node every 5 s. It closes if the file is gone, and drops its buffer if the node is gone or locked. |
| `get HASH`, Download on a result, `download resume`, `listen --url` or `POST /api/playback` for a prefetched episode | The episode stayed prefetched, and was deleted. The first two had saved a copy elsewhere. | Each makes it an ordinary download. |
| A crash 200 ms after `listen` of a prefetched episode | The episode was deleted. | Play answers after the commit. |
| The holder stops, or the disk fills, during a stream | `listen` and both browsers failed after 120 s, not 60: each repeats its request, which waited again. | A read of the same byte within 5 s of a timeout fails at once. Both browsers failed after 60 s. |
| The data ends during playback in Firefox | No `waiting` event, and so two minutes of silence without a cause | The player shows the cause when the position has not advanced for 1 s. |
| The entry is offline at the end of a lookup's round | `collection show` failed, although the entry returned 2 s later. An older test of follows failed with that error while its processes were stopped at random. | The lookup waits one more round. With a restart of the entry, it failed before and succeeded after; no automatic test covers that. |

## What held

- `listen` gave the exact bytes of empty, 1-byte and text files, and of M4A files that were cut, lacked an index, or had boxes of length 0, 1
  and 2^32 - 1. Those whose index it moved kept their length. mpv played MP3, Opus, FLAC and M4A through the pipe.
- 909 random ranges, read by 6 clients before, during and after the completion, had no wrong byte. Invalid ranges got 416.
- A stream outlasted a kill of the middle relay and of the holder, damage to the partial file, and damage to the saved file with its time restored.
- Pause, cancel, delete, a stop of the node and a full disk ended `listen` with status 1, after a correct prefix.
- In both browsers: Play on a result, on a deferred member and on a member of a paused collection; the next episode; a seek while the holder
  restarted; the position after a reload and a restart; the lock. Files that are not audio gave an error, and no mark.
- After Delete and after the wipe, no named file of the node or of either browser's profile had the title or the audio.
- `--keep` deleted no episode that was streamed, marked, edited (also with its time restored), renamed, shared, cleared or requested through
  its collection, and one episode only. No prefetched file was offered, and a friend's `get` of one found no holder.
- Five followed links showed no new episode in the 125 s after a start. After the page was opened, four did so within 26 to 268 s, and
  the fifth not within the run's 300 s. In three runs of ten links through `POST /api/follows/expedite`, all did: a median of 66 s, and 247 s at most.
- With their processes stopped for 1 to 4 s at random, the tests of streams, formats, the player and prefetching passed once.

## Left as it is

- The speed returns to 1 at a reload, since the browser stores nothing about listening.
- A recording whose own header claims more audio than it has is marked as listened at the end of its data.
- `GET /api/content/HASH` does not count as playing a prefetched episode.
- A search showed 2 sources for some files of a single holder.
- After a wipe in a terminal, an open tab hides its content and keeps the titles in memory until it is closed.
