# Slowing the clocks of the test network

## Problem

The full peak has 40,000 nodes, and at most 2,048 virtual cores were available: 157 nodes for each machine of 8. A rehearsal at that density
measured the machines, not the protocol. Both columns are `bench-copies --nodes 2040 --fetch-load 1.3`, one run each; the higher load stands in for
the longer routes of the full network.

| | Real time, 13 machines | Dilation 5, 7 machines |
| --- | --- | --- |
| Commit; length | 953ca49; 110 s | 3a903bc; 70 s |
| Median / slowest 5%, Mbit/s | 2.59 / 0.65 | 12.36 / 5.66 |
| Running per node | 0.39, rising to 0.57 | level at 0.24 |
| Circuit breaks at downloaders | 850 | 0 |
| Recall, % | 98.86 | 100.00 |
| Mean upload of a node, Mbit/s | 12.5 | 17.6 |
| Cores: programs; kernel; taken by the hypervisor, % | 55; 27; 10 | 33; 16; 20 |
| Time in which a thread waited for a core, % | 83 | 42 |

A volunteer's node has a computer to itself, and uses 2 to 10% of a core. It never waits for 156 others.

## Options

| Option | Result |
| --- | --- |
| A cheaper node | It needs a factor above 2. The profile is flat: the kernel has 28% of the samples without idle time, the C library 12%, and no other function has over 4.3%. The tunnels between the machines take about 9%, and X25519 8%, which is for hits and falls with the network's size. |
| Fewer downloads | That is not the brief's peak. |
| The simulator | It needs about 15 µs for each query at each node, so 4 core-minutes for each second of this network, and runs no link layer, disk or kernel. |
| libfaketime | Not tried. Rust's timed waits pass an absolute deadline to `futex` through `syscall`, so each would have to be converted, as would the kernel's packet timestamps. |
| **Wrapping five functions of the C library at link time** | 170 lines in the harness, and no change to the node. It also works around earlier versions. |

Dilation is also cheaper than more machines. The run needs the same core-seconds, but starting and indexing hold fewer cores.

## What it hides

A node's own processing, its disk and the real network all appear faster by the factor. A loop iteration takes well under a millisecond, against
lines of 3 to 45 ms, so this matters only for the final hash of a file, and for timeouts of slow computers. CPU time is not dilated, and is reported
against the dilated duration. It is higher than on an idle computer, because 300 processes share the caches, and the guest counts some stolen time.

## Wrong guesses

- We first took the falling median of the real-time run, from 9.2 to 1.1 Mbit/s, for a congestion collapse. Its total goodput was nearly flat, from
  2.5 to 2.1 Gbit/s against 5.4 offered, so the backlog grew. About a fifth of the bytes were waste.
- A local profile of 80 nodes had X25519 at 30%. With 400 searches a second at any size, a small network is mostly hits.
- The node reads its protocol clock through rustix, which calls the kernel's vDSO and no C function. The harness enables rustix's `use-libc` for that.
