# Seeking in a recording that lacks its header

**Problem.** An MP3 file of variable rate without a Xing header, a joined or truncated one, and a FLAC file from a pipe do not tell a browser their duration or where a time is.
Chromium estimated 438 s for an MP3 file of 1,200 s, and refused to seek beyond that. Firefox does not seek in such a FLAC file at all.

| Option | Result |
| --- | --- |
| The page scales each seek by the browser's estimate over the true duration | Built, and removed. It assumed that a browser seeks by the share of the bytes. That holds only for Chromium with such an MP3 file, and even there a seek erred by 40 s of 600. It broke exact seeks in AAC files (160 s for 200) and in truncated MP3 files, and ended recordings in Firefox. |
| Scale by browser and by format | Not built. It is the same guess with more cases, and any browser release can change one. |
| The node finds the frame, and the page opens a new stream there at each seek | Not built. It would be exact, also for AAC. But each seek would reload the element, and the browser's clock, which the media keys and the lock screen show, would be wrong. |
| **The node gives the browser the missing header** | Chosen. The browser treats the file like any that a proper encoder wrote. With a tone that encodes the time, Chromium sounded within 1 s of the slider in a padded and a truncated file, and in an unfinished download. |

`GET /api/playback/HASH/header` builds the header from the bytes that have arrived. The page passes it back in the stream's URL, so the node keeps no state, and all ranges of one URL agree
while the download goes on. Streams without those parameters, as other players get them, are the file's own bytes.

For a capture of a broadcast, the page observes whether the browser's duration includes the first timestamp. We had hoped to read the origin from `currentTime`, but Chromium starts an Opus capture at 7,200 s and a Vorbis one at 0, and
expects 7,200 s in a seek for both. Firefox counts from 0.

Whatever the format, a seek counts only once the browser has played at its target. Until then the target is the stored position, and an end of the recording sets no mark.

**Costs.** A Xing table has 256 steps, so a seek errs by up to 7 s in an hour at an even rate, as in any file with such a table. Play reads all of a file that needs a header twice, for the duration and for the table.
In an unfinished download, a part that has not arrived counts at the mean rate of the others, and the first Play has no header until the file is complete.
Raw AAC has no such header: Chromium does not seek beyond its estimate, and Firefox seeks approximately, or ends the recording, which the player reports.
Firefox also ended a FLAC file at seeks to 220 and 280 s of 300 when its first 15 s had a far higher rate, and did the same with an ordinary FLAC file outside the page. The player reports that too.
