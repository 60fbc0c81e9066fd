# The speed of previews and of `share add`

[The bug fixes](measurements/cost-of-the-fixes.md) made a preview 1.8 times as slow, and `share add` 1.4 to 1.75 times. These profiles are of debug builds, on a machine with a load average above 100.

| Operation | Where the added time goes |
| --- | --- |
| Preview of 4,000 small files | The parsers now run in a child process, and a preview waited for each file's answer. Switches between tasks were the largest entry of the profile. |
| `share add` of the same | The child takes about 50% of the CPU time. It makes about 190 system calls for a file, since two libraries parse it four times. |
| `share add` of large files | Each file is read a second time, and searched for the tags of a joined recording. That search takes as long as the hash. |

The child and the search are what keeps a stranger's file from ending the node, and a hidden tag from being published, so both stay.

| Version | Preview, s | `share add`, s |
| --- | --- | --- |
| 311cb78 | 0.98, 1.01, 1.11 | 0.60, 0.72, 0.84 |
| Before | 1.21, 1.29, 1.49 | 0.94, 1.08, 1.25 |
| A preview reads on up to four threads, as hashing does | 0.52, 0.63, 0.70 | unchanged |
| Also no system call for a parser's seeks | 0.50, 0.54, 0.61 | 0.95, 1.03, 1.10 |

The last row was rejected. It saves about 5% of the CPU time, and on Windows each positioned read maps the file. `share add` has regained nothing.

A file counts as shown when its line is passed on, not when it is read, so confirming a cancelled preview accepts no file that was only read ahead.
A batch starts no read after 50 ms, so a slow disk delays neither the output nor a cancellation by more than one file. A large preview now has up to four children instead of one.
