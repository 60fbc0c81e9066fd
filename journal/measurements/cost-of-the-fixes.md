# The cost of the bug fixes

From 311cb782 (*before*) to f17c5bf7 (*after*), **sharing and previews take 1.4 to 1.8 times as long, and an encrypted `state.vesna` is 4.1 times as large.**
The fetch varies too much to show a change. Three small runs of the anonymity benchmark print the same tables. The figures compare the two commits as a whole, and attribute nothing to one fix.

## Figures

Each cell has runs 1, 2 and 3. The ratio is of the medians.

| Operation | Figure | Before | After | Ratio |
| --- | --- | --- | --- | --- |
| `share add`, 20,000 small files | Time, s | 1.76, 1.66, 2.39 | 2.59, 2.73, 3.04 | **1.55** |
| | CPU, s | 5.50, 5.19, 7.36 | 8.78, 9.30, 10.30 | **1.69** |
| | `state.vesna`, MB | 5.76, 5.76, 5.76 | 5.76, 5.76, 5.76 | 1.00 |
| The same, with a passphrase | Time, s | 1.77, 1.71, 2.41 | 2.80, 3.09, 3.29 | **1.75** |
| | CPU, s | 5.58, 5.52, 7.42 | 9.19, 10.05, 10.94 | **1.80** |
| | `state.vesna`, MB | 5.83, 5.86, 5.87 | 23.92, 23.93, 23.89 | **4.08** |
| `share add`, 2 GB in 40 files | Time, s | 0.38, 0.39, 0.48 | 0.55, 0.56, 0.59 | **1.44** |
| | CPU, s | 1.40, 1.44, 1.75 | 2.08, 2.03, 2.22 | **1.44** |
| `share preview`, 20,000 small files | Time, s | 4.17, 4.22, 4.13 | 7.24, 7.54, 8.70 | **1.81** |
| | CPU, s | 5.21, 5.22, 5.42 | 8.34, 8.68, 10.12 | **1.66** |
| `get`, 200 MB across one relay | Time, s | 8.97, 10.98, 8.56 | 7.36, 9.51, 16.04 | 1.06 |
| | The holder's CPU, s | 1.25, 1.19, 1.62 | 1.23, 1.38, 1.41 | 1.10 |
| | The relay's CPU, s | 0.83, 0.78, 1.13 | 0.80, 0.99, 1.02 | 1.19 |
| | The downloader's CPU, s | 1.18, 1.09, 1.45 | 1.09, 1.30, 1.29 | 1.09 |

Where the ratio is bold, the two ranges do not overlap. Both the fastest and the slowest fetch came after the fixes. The cause of the 16.04 s was not investigated, and three runs cannot exclude a regression.
Every share listed all of its files, every preview had 20,000 lines, and every download equalled its source.

## Anonymity

    vesna-sim anonymity --experiment circuits --nodes 300 --seed 1

Each configuration's whole output had the same SHA-256 at both commits, in every run that finished. One of the three runs of `circuits --nodes 300` after the fixes reached the timeout of 50 s, and printed nothing.
These networks are far smaller than the published ones, and the other experiments were not run.

| `--experiment`, seed 1 | Guesser | Entry found, % | Named, % | Passing, % | SHA-256 begins |
| --- | --- | --- | --- | --- | --- |
| `circuits --nodes 300` | Downloader: all | 48.30 | 0 | 100 | 0a8e15f319f8 |
| | Source: all | 52.11 | 0.76 | 98.53 | |
| `circuits --nodes 150` | Downloader: all | 59.27 | 0 | 100 | f261b0139f8b |
| | Source: all | 46.99 | 0.25 | 99.42 | |
| `searches --nodes 300` | Searcher: all | 13.10 | 0 | 100 | 2980e38bbf64 |

The sources on 300 nodes miss the targets of at most 0.5% named and at least 99% passing, at both commits.

## Method

- **Builds:** `cargo build --release --locked -p vesna -p vesna-sim`, with Rust 1.95.0. The two commits ran alternately, the older first, with no warm-up.
- **Machine:** 32 virtual AMD EPYC cores and 128 GiB, on ext4. It ran nothing else, but its host was shared. In a whole run, its cores together waited for the host for 1.8, 17.6 and 12.8 s before the fixes,
  and 1.8, 228.7 and 6.9 s after them. The 228.7 s is the run with the timeout.
- **Files:** generated MP3 files of 320 kbit/s, with random bytes in valid frames, a Xing header, and an ID3v2.3 title, artist and album. The small ones have 16.4 kB, and are in 200 directories. The large ones have 50 MB.
  They had just been written, and the page cache was not dropped, so the times say nothing about a slow disk.
- **Operations:** each has new nodes on loopback, with the default settings, and uses only the command line. `share add --yes` is timed until `status` shows no indexing, which is polled about every 30 ms.
  The fetch is timed over `get LINK`, with its lookup, at least 3 s after the holder and the downloader have made the relay their entry. The three simulations ran together, after the timed operations.
- **CPU** is the user and system time of a node's whole life, with the child processes that it has waited for. It includes the start, the key derivation and the holder's indexing, but not the command's own process.
  `state.vesna` is measured after the node has stopped.
