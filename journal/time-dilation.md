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

## Against real time

    vesna-testnet generate bench-copies --nodes 200 --duration-s 70 --seed 1 --output copies.jsonl
    vesna-testnet run copies.jsonl --dilation 2 --output-directory out --work-directory /dev/shm

One `dist` build of 054b79e ran each file in real time and then with dilation 2, on an otherwise idle virtual machine with 32 cores (AMD EPYC).
Each cell has real time, then dilation 2. Rates are median / slowest 5% in Mbit/s. Every run is listed. The checker found no violation, no circuit
broke, recall was 100.00%, and the same number of fetches completed.

| Seed | Fetches | Rate | Mean rate | Steady rate, median | From the warm-up |
| --- | --- | --- | --- | --- | --- |
| 1 | 23 | 14.67 / 8.35; 18.12 / 8.58 | 16.5; 17.3 | 23.3; 26.7 | 15.22 / 4.03; 13.21 / 5.05 |
| 2 | 18 | 17.55 / 0.36; 20.67 / 0.38 | 20.1; 20.5 | 33.9; 31.7 | 10.50 / 0.54; 11.00 / 0.54 |
| 3 | 13 | 20.97 / 5.88; 22.80 / 5.95 | 22.1; 22.0 | 27.3; 26.4 | 14.56 / 0.31; 13.66 / 1.18 |
| Pooled | 54, and 104 from the warm-up | 17.17 / 5.88; 19.05 / 5.95 | 19.1; 19.5 | 29.7; 27.6 | 12.64 / 2.16; 12.02 / 1.92 |

| Seed | Search latency: median / p95, s | Mean upload, Mbit/s | Memory: mean / largest, MB | The machine's CPU, % |
| --- | --- | --- | --- | --- |
| 1 | 0.94 / 1.55; 0.92 / 1.53 | 16.1; 16.7 | 32.8 / 47.0; 32.9 / 48.2 | 44; 19 |
| 2 | 0.88 / 1.37; 0.82 / 1.31 | 14.2; 14.2 | 33.3 / 46.9; 33.2 / 44.2 | 39; 18 |
| 3 | 0.88 / 1.36; 0.86 / 1.34 | 15.0; 14.7 | 33.0 / 47.9; 33.0 / 45.8 | 38; 19 |
| Pooled | 0.90 / 1.43; 0.86 / 1.41 | 15.1; 15.2 | 33.0 / 47.9; 33.0 / 48.2 | |

**The dilated median is higher on every seed, by 11% pooled,** and searches are 4% quicker. The mean rate differs by 2%, and the warm-up's median and the
steady rate are 5 and 7% lower. So the median's difference may be the noise of 54 fetches, but a bias of that size is not excluded. No seed was repeated
to measure that noise. In the real-time run of seed 1, the virtual CPUs waited 59 s in total for the host, against under 1 s on the other seeds.
Dilation 6, and a dilated machine that is full, were not compared.

## Wrong guesses

- We first took the falling median of the real-time run, from 9.2 to 1.1 Mbit/s, for a congestion collapse. Its total goodput was nearly flat, from
  2.5 to 2.1 Gbit/s against 5.4 offered, so the backlog grew. About a fifth of the bytes were waste.
- A local profile of 80 nodes had X25519 at 30%. With 400 searches a second at any size, a small network is mostly hits.
- The node reads its protocol clock through rustix, which calls the kernel's vDSO and no C function. The harness enables rustix's `use-libc` for that.
