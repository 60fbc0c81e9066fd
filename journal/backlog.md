# Downloads that wait at no cost

## Problem

One user's slow downloads were [deferred](sharing-a-line.md#one-users-downloads-in-overload): each kept its circuit, and took a chunk every 15 s, or 9 kbit/s. The limit on circuits followed
the user's uplink, which is seldom the bottleneck. So 90 downloads filled an ADSL line, the holder shed the others, and their retries, errors and locators took a third of what arrived.
No file completed, and a played recording got nothing. Independent tests of the core found it in four forms. [A slow line under many users](full-line.md) is the other half.

## Where the line went

Real processes on loopback, on an idle machine of 32 cores, `release` profile: `bench/backlog.py`, 53be5599 and 08714542 alternately, three runs each, 150 s after a warm-up of 40 s.
The limit is about 92% of the line, and 1.09 bytes received for each verified one. The corrections below came after these runs.

| Downloads | Verified, % of the line | Received for each verified byte | Complete | Locators |
| --- | --- | --- | --- | --- |
| 30 on 2 Mbit/s | 87 to 88; **87 to 88** | 1.10; **1.10** | 8 to 10; **8** | 136 to 143; **129 to 137** |
| 300 | 66; **87 to 89** | 1.35 to 1.36; **1.09 to 1.11** | 0; **6 to 8** | 1,020 to 1,034; **420 to 439** |
| 3,000 | 48 to 49; **88** | 1.84 to 1.87; **1.10 to 1.11** | 0; **7 to 9** | 3,466; **729 to 765** |
| A series of 300 on 1 Mbit/s, after a restart | 66; **91** | 1.51 to 1.52; **1.10** | 0; **4** | 1,000 to 1,021; **3** |
| A played one beside 200, on 800 kbit/s | 0 to 4; **88 to 89** | | | 805 to 837; **218 to 234** |

Each cell is before; **after**. The rest of the line was hits, errors, and chunks that arrived for a circuit that had been shed. In the simulator, 3,000 downloads had 25,000 breaks in 240 s, and then 40.

## Designs

Simulated, on seed 5, which was not tuned on. The load is 3,000 files of 5 MB on 2 Mbit/s. A recording is played beside 200 on 800 kbit/s. The last two columns start new downloads beside 300 slow ones.

| Design | Verified, % | Received | Played, % | 1,000 small files of a fast holder | 400 absent files are reported |
| --- | --- | --- | --- | --- | --- |
| Before | 47 | 1.80 | 0 | 27 s | 66 s |
| Only the stream's precedence, and replacements beyond the limit | 47 | 1.80 | 0 | 27 s | 66 s |
| Those, and a fixed limit of 16 circuits | 77 | 1.19 | 17 | 76 of them in 300 s | 1 in 400 s |
| A backlog, with the old rule for streams | 82 | 1.11 | 21 | 46 s | 49 s |
| **A backlog, and a stream keeps the line** | **82** | **1.11** | **86** | 46 s | 49 s |

The replacements alone move 30 downloads to a fast holder in 70 s, where 8 had completed after 600 s. Storing the series alone takes a restart from 370 locators to 3.

- **A fixed limit** fills the line, but makes every other holder wait for the slow one. Only the outcome of a turn shows whose route is free, so the turns need a window.
- **Not built: no deferral at all,** with a visit of one chunk for each waiting download in turn. It needs no modes. But a download that advanced just before a relay's restart would not notice
  the return within 10 s, and the padded last chunks of thousands of files would cost a tenth of the line.
- **The old rule for streams** ended once the stream was no longer slow, which the others' pause had caused. So it swung around 0.26 Mbit/s.
- **Deferral stays** while it takes under a fifth of the rate, because it keeps the promise of a byte every 30 s. 200 downloads on 50 Mbit/s form no backlog.

## What an independent test broke

All seven were regressions of the first version, on real nodes. Its own tests had one slow holder that stayed, and one that was very fast.

| Symptom | Wrong assumption | Now |
| --- | --- | --- |
| After the backlog's holder left, a new download took 604 s. | A download with a source loads a line. | One whose routes are all broken needs no turn, and a backlog without load ends. |
| `get` of a departed holder's result never gave up. | The same | The same |
| After an outage, the line idled for two minutes. | A turn without a chunk means congestion. | The same |
| An idle holder of 480 kbit/s was never tried. | Marks can tell a slow line from a full one. | Every new download gets a probe. |
| Waiting downloads missed a fast holder that appeared. | The running ones would find it. | Repeated searches include those with a slow source. |
| Playing stopped the downloads from another holder. | A stream below 4 Mbit/s gains from a pause. | A trial of 20 s measures that. |
| `disk_full` stayed for minutes. | Each download soon writes again. | Another download's chunk clears it. This has no test. |

A second test confirmed those seven, and broke the trial:

| Symptom | Now |
| --- | --- |
| After a trial that a relay's restart had spoilt, or one against another holder's downloads, a stream had 49 to 83 kbit/s for good. | A silent route voids a trial, and a slow stream gets another. |
| The next episode started after 21 to 28 s, since all others reopened between two streams. | The stream's count of 8 holds for a minute more. This has no test. |
| A stream that had gained stopped an idle holder's downloads too. | It defers only those below 70% of its peak rate. Those of a holder below 0.5 Mbit/s still wait: `stream_stops_downloads_from_another_slow_holder`. |

The tests are in `tools/vesna-sim/tests/promises/backlog.rs`.

## Cost

- **A download in a backlog gets no byte until its turn,** and reports no break. On a line below about 2 Mbit/s, that now begins at 17 downloads, where 32 or more had a chunk or an error every 30 s.
- Many small files from a fast holder pass a backlog in 36 to 52 s instead of 27.
- On other seeds than their own, 500 files of 100 kB on 10 Mbit/s miss their test's 70 s on 2 of 32, and a collection of 64 files exceeds its breaks on 1 of 8. Before, none did. The cause was not examined.
- A few downloads stay on a slow holder for six minutes, if their search met the fast holder's full line. Searching again when another download ends would link the two.
- The source of the running downloads decides when the next locator leaves. The anonymity benchmark has no user with a backlog, so what that shows is not measured.

## What stands in the way

| Case, simulated on seeds 5 to 7 | Before | After | Obstacle |
| --- | --- | --- | --- |
| 100 files on 256 kbit/s: received | 1.35 to 1.44 | 1.19 to 1.20 | Four circuits are too many for that line, and are still shed about 70 times in 240 s. |
| 3,000 files of 300 kB: verified, % | 46 to 48 | 73 to 75 | Each has a hit, an open and a padded last chunk. |
| 3,000 files of 30 kB | 50 | 54 to 55 | The same, and the window of turns swings. |
| The first 30 s of 3,000 downloads | 23 to 26 | 49 to 56 | About 500 locators leave before any circuit has shown that the line is slow. |
