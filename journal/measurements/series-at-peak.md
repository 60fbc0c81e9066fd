# A whole series in one action, at peak

Recall at peak had been measured, and so had the fetch of a series on idle lines, but not both together.
`tests/browser/series-at-peak.bench.js` runs the `series` preset on 200 real nodes with mixed lines: 400 searches a second, and the
peak's fetches. Nine nodes each hold a ninth of 300 episodes. After 30 s, one user searches in Chromium and clicks **Download all**, while
another runs `vesna get --search`. Every name and hash on their disks is compared with the holders' files.

| Seed | Run | Episode | Slowest holder, Mbit/s | Complete list | 300 on disk: page | Script |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 540 s | 400 kB | 1.46 | 27 s | 221 s | 220 s |
| 2 | 230 s | 200 kB | 0.86 | 28 s | **unfinished at 200 s** | **unfinished** |
| 2 | 230 s | 100 kB | 0.86 | 30 s | 129 s | 127 s |
| 3 | 230 s | 200 kB | 8.43 | 23 s | 49 s | 44 s |

Times are from the search. Each row is one run, with the protocol of b353f37 for seed 1 and of 965ab44 otherwise. The 32 cores were
shared with other work, and 57 to 97% busy.

The slowest holder sets the time, since it sends its ninth to both users. In the third row that is 6.6 MB in about 98 s, or 0.54 Mbit/s.
At that rate the second row needed 196 s after its list, and the run left 172. Episodes of the median 23 MB would take that holder six hours, so a
real series needs mirrors or a deposit.

The generated searches for this series had a recall of 100% within 30 s on seeds 2 and 3, and 96.4% on seed 1. Seed 1's overall recall
was only 73%, also before the two users started, and 11 of its fetches found no hit. The eight of those that the summary lists have one
holder, on 1.4 Mbit/s.

## A possible regression

With the protocol of 0dac84f on an idle machine, seed 3 was unfinished at 80 s in one run, and took 114 s in another, against 44 to 49 s above.
All hashes matched in the second. Its sources reported 123 breaks as `congested`. The cause is not known. One suspect is the
[deleted division](../circuit-count.md#two-older-mechanisms) of spare capacity, which was not measured with hundreds of small files.
