# Playing a recording while it arrives

## Problem

A model-run trial could play a 2-hour programme only after 25 minutes, although 6 minutes of it were verified after 45 s. The position
was lost at each reload.

## The stream

**A read asks the disk, and waits while a download of the hash is running.** It tries the complete file, and then the partial one, and
verifies each chunk against the hash. It holds no file open. So it has no case for the rename of the partial file, for a passphrase,
for an import from the mirror or for a damaged chunk, and Delete ends it at its next block. Only the last chunk proves a size, so
every read of a partial file verifies that one too. The cost is reopening for each 256 KiB: 200 MB of a completed file took 0.96 s,
against 0.51 s through `/api/content/HASH`, in an unoptimized build on a loaded machine.

Not built:

- A reader that keeps its descriptors. It would go on playing a deleted file, and needs a hand-over at the rename.
- Chunks passed from the protocol in memory. A seek backwards needs the disk anyway.
- A `GET` that starts the download. Browsers repeat a failed range request, which would have fetched a deleted file again, and the
  token in the URL would have become one that makes the node act. `POST /api/playback` starts it.
- Pacing. The circuit would last as long as the recording, and have its bit rate.

## The order of chunks

Each stream gives the protocol the offset at which it last waited. The next run is the one that follows any offset most closely, so
two streams of one file share the rate.

The first guess was that this order would be enough. In the simulator, the slowest starts had 67 to 136 chunks verified behind a
first chunk that one slow or silent circuit held for 5 to 8 s. So the four chunks at an offset are now requested again on a circuit
that has delivered, if their own circuit has not, or would deliver them later.

| `bench-evening`, 128 kbit/s | First audio: median; p95 | Playbacks that stall | Stalled time | Fetch rate: median; p5 |
| --- | --- | --- | --- | --- |
| No mirrors, no searches but the fetches', uplinks 0.2 Mbit/s lower, seeds 1 to 3, 327 fetches: order only | 3.45 s; 12.2 s | 6.2% | 0.65% | 5.28; 0.48 |
| The same with second requests | 3.45 s; 8.1 s | 2.2% | 0.55% | 5.04; 0.46 |
| Placed copies, 400 searches a second, seeds 1 to 3, 338 fetches: order only | 2.85 s; 7.4 s | 1.8% | 0.35% | 6.75; 0.76 |

The last row is the target's scenario: a median of 4 s, a p95 of 7 s and 0.3%. Its seeds had a p95 of 8.9, 6.4 and 5.7 s, and stalled
for 0.25, 0.85 and 0% of the time. Six of its playbacks never started, and count until the end of the run. It was not run to the end
with second requests. All rows are simulated, with the long queries of version 2.

The benchmark's reader has an unlimited buffer, so it always waits at the frontier, and causes more second requests than a browser.

## Players

Real nodes on loopback, a relay between the ends, a download limit of 1.5 Mbit/s, and 40 minutes in 38 MB. Seconds from Play, and for
a seek to 90%, in single runs of `tests/browser/formats-*.test.js` on a loaded machine:

| Format | Chromium | Firefox |
| --- | --- | --- |
| MP3 | 1.7; 1.6 | 1.2; 4.5 |
| Opus | 2.6; 12.9 | 2.2; 3.0 |
| FLAC | 1.3; 1.8 | 1.3; 1.9 |
| M4A, index at the end | 4.9; 1.6 | 4.8; 1.8 |

- Ogg has no index, so a seek is a series of range requests, each a round trip behind the chunks in flight.
- `mpv -` cannot play an M4A file whose index follows its data ("partial file"). `listen` reads the index first, and writes it in front
  with shifted offsets. The test compares the decoded samples with those of the holder's file.
- mpv reads an MP3 file up to the target of a seek, 200 s in this test, unless it gets `fflags=+fastseek`.
- hyper drops what it has not flushed when a body fails, the status line included. The body now yields before each read.

## What others learn

The wire is unchanged. A source sees the jumps in the requested chunks, and so that the file is played, and where. It can withhold a
chunk, which stalls the stream until another circuit brings it, or for a minute. It cannot make the stream give a wrong byte or a wrong
size. A relay sees the same cells as for any download.

## The position

It is stored by hash, in the transaction of the requests, and erased when no entry for that hash has a file or needs one. A field of
the request would have missed cleared files and the members of collections; a field of the file's record would have missed unfinished
downloads. A serial orders the list on the first page, since a time would tell whoever seizes the machine when its user listened.
