# The allocator after a large command

## The problem

After a large command, the process keeps far more than its heap. glibc gives each thread an arena, and raises its threshold for `mmap` to the size of the largest block that was freed. A node whose heap peaked
at 19 MB and then fell kept 24.5 MB, and 14.3 with a fixed threshold.

## Options

Anonymous memory in MB, at the peak and afterwards. Debug builds on a loaded machine, one run each.

| | Adding 45,000 files | Then withdrawing 40,000 | Requesting 20,000 downloads | Then pausing and resuming | Restarting with 5,000 files and 40,000 exclusions |
| --- | --- | --- | --- | --- | --- |
| **glibc as it is** | 46, 45 | 67, 67 | 27, 27 | 39, 39 | 17 |
| glibc with a threshold of 128 KiB and two arenas | 41, 39 | 51, 44 | 25, 25 | 35, 30 | 17 |
| mimalloc 3, preloaded, which purges at once | 44, 36 | 59, 26 | 29, 29 | 34, 31 | 22 |

## Decision

Nothing changes. mimalloc returns the most, but costs 2 to 5 MB at rest, and ends no known issue. The settings of glibc are the better option, but `mallopt` needs `unsafe` code, which the product does not have.
They would also need a measurement of the relay's throughput with shared arenas. The figures above are from the environment:

    GLIBC_TUNABLES=glibc.malloc.mmap_threshold=131072:glibc.malloc.arena_max=2 vesna run

The static programs use the allocator of musl, which was not measured.
