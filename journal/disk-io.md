# Disk I/O off the event loop

## Problem

The loop read and wrote chunks, and flushed route keys and a new friendship's keys. Links go down after 5 s of silence, so a disk that
stalled for 9 s cut the node off and broke every circuit through it. With `fsfreeze` on its data disk during a download, 12702c6 relayed
nothing until the thaw.

## Options

| Option | Verdict |
| --- | --- |
| A second thread takes over the links while the loop is blocked | It costs nothing on a healthy disk, but the API and the node's own circuits still stall. |
| The endpoint on a thread of its own | It doubles the wake-ups of every node that answers searches, and one slow read still stops every transfer. |
| Read when a request leaves the virtual hops, and wake the loop | No buffer, but a second iteration in each tick, or 20 ms more in each round trip. |
| Read during the virtual hops, and write behind | Chosen. In the usual case the loop is never woken for a chunk. |

Only the last was built. A write can now fail after the protocol has counted its chunk, so the storage reports failures later and the
download fetches those chunks again. Progress counts written chunks only, so a kill never lowers a number that a client has seen. My first
version still reported a download's start on arrival, with 0 bytes, which delayed the first visible byte by a second.

## Reading ahead

The first reader read 64 further chunks after a miss, as a kernel does. At 100 Mbit/s it read 1.34 bytes for each byte of the file. A
downloader asks for single chunks far ahead, for their proofs; my explanation is that a miss on one filled the buffer with chunks that
expired unused, which caused more misses. Reading only announced chunks gives 1.01, with half the buffer.

## Cost

Three processes in a line on loopback, with a limit on the source's upload. Ranges of three runs, alternating with the old code, in the
dev profile, on 32 cores with a load of 30 to 50. Memory is the mean anonymous memory during the transfer. "Before" is the parent of
c145796. The final reader's build also has the other changes up to 1e5b00a.

| Case | Code | Mbit/s | Source CPU, s | Downloader CPU, s | Source, MB | Downloader, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 40 MB at 20 Mbit/s | Before | 18.2–18.4 | 0.43–0.48 | 0.59–0.64 | 5.2–5.3 | 4.0–4.1 |
| | First reader | 18.3–18.4 | 0.51–0.58 | 0.62–0.69 | 6.1–7.0 | 4.1–4.3 |
| | Final | 18.3–18.5 | 0.44–0.50 | 0.59–0.64 | 5.7–6.3 | 4.4–4.5 |
| 200 MB at 100 Mbit/s | Before | 86–90 | 1.22–1.25 | 1.50–1.52 | 8.1–9.1 | 5.0–5.1 |
| | First reader | 86–89 | 1.46–1.89 | 1.71–2.06 | 10.2–17.3 | 5.0–5.4 |
| | Final | 87–89 | 1.37–1.57 | 1.72–1.82 | 9.3–11.7 | 5.4–5.6 |
| 400 MB, no limit | Before | 225–280 | 1.58–1.71 | 2.56–2.77 | 8.9–10.4 | 5.9–6.3 |
| | First reader | 343–405 | 2.39–2.73 | 2.83–4.10 | 12.8–14.6 | 6.3–7.0 |
| | Final | 271–324 | 1.93–2.01 | 2.69–2.80 | 12.5–14.0 | 6.9–7.1 |

The first reader was measured in an earlier series, in which the old downloader took 1.7 to 2.1 s at 100 Mbit/s. So the two ends pay up to
about 10% more CPU at 20 Mbit/s, and about 15% at 100. A relay's path is unchanged.

## Keys

A new route key is used only once it is stored, as before. A save that takes over 30 s is repeated, since the old key's retention counts
from the start of the save. A new friendship's link is paused until its keys are stored, and its events are held back, so that nobody sees
it online before it would survive a crash.

## Checks

`strace` on the loop's thread showed no access to a data or shared file during sharing, searching, downloading, collections, catalogs and
deposits. With the data disk frozen for about 30 s and ten commands waiting for it, `status` answered each time and no link went down.
