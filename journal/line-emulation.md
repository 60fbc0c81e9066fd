# Emulating a thousand home lines on one machine

## Problem

Every speed figure depends on lines with a rate, a queue, delay, jitter and loss, shared by all of a node's links. A whole
node may use 4% of a core and saves most of its CPU by sleeping through packet arrivals. An emulator that wakes a process
for each packet would cost more than the node, and would hide the very thing that the node optimizes.

## Options

Only the last was built. The others were rejected by arithmetic: at 8 Mbit/s a node sends 700 full packets a second, so
1,000 nodes send 700,000.

| Option | Why not |
| --- | --- |
| A network namespace and `netem` per node | Needs root, and three queueing disciplines and a kernel timer event for each packet. Kept for the 8-node comparison in `bench/line.py`, where its independence is the point. |
| One relay process for all packets | Doubles the system calls, and one process must keep 700,000 deadlines a second. |
| A delay queue in the sender | The sender wakes for each departure and cannot use segmentation offload. The downlink still needs a queue at the receiver. |
| **Arithmetic at both ends** | |

A drop-tail queue is one number: the time at which the transmitter goes idle. So the sender knows each packet's fate when
it is sent. It sends the survivors at once, in the same batch, each with its remaining delay in a 10-byte header. The
receiver adds the kernel's receive timestamp, and sorts packets into its downlink by that time.

- The receiver may fill its downlink one line delay into the future, because nothing sent from now on can arrive sooner.
  For the same reason it need not watch the real socket when its next deadline is nearer than that.
- A packet is handed over with its emulated arrival time, however late it is read. The link layer's delay estimates thus
  do not depend on when the machine schedules the receiver.
- The delay is relative, so shards need no common clock, and a run survived clock steps of ±3 hours.
- Cuts, the upload rate and the byte counters are in a mapped file. A fault costs no system call, and counters survive
  SIGKILL. Signals or a control socket would have needed a thread, and a replay of the active faults after each restart.

## What it showed

| Check | Result |
| --- | --- |
| Peak on 200 nodes, CPU per node with the emulator included | 2.6% of a core |
| Bytes received ÷ sent, 200 nodes on one machine; 2,000 on 16; 10,000 on 64 | 0.9983; 0.9980; 0.9977: the real network adds almost no loss |
| Datagrams dropped by the kernel in those runs | 0 |

The emulator's share of the 2.6% was not measured separately.

## What went wrong

- **The real network's delay is not absorbed, and it matters.** I expected a few milliseconds between machines to vanish
  among lines of 6 to 90 ms. On 10,000 nodes, the same scenario and build gave a median of 3.96 Mbit/s with one datagram
  per emulated packet (76,000 a second per machine) and 4.80 with each batch in one datagram (13,000 a second). Machine
  CPU fell only from 75% to 71%, and loss hardly changed. One run each. The likely cause is varying delay between the machines,
  which the link layer reads as a queue. The header now carries the sender's monotonic clock. The receiver keeps the
  minimum difference to its own clock for each friend, and deducts anything above it from the remaining delay. On 10,000
  nodes that excess averaged 1.6 ms, of which 0.3 ms could not be deducted; on 40,000, 2.7 and 0.8 ms. The gain of this
  change by itself was not measured: the link layer became tolerant of delay spikes before the next run.
- **The harness's lateness was measured in the wrong place,** where tasks are spawned. On a saturated machine it read
  0.5 s while operations began 50 s late. It is now taken when an operation is issued.
- **A unit test hung.** It cut the receiver's line and then waited, with no deadline, for a packet that was dropped. The
  emulator was right.
- **Jitter was left undefined by the format.** Independent delays per packet would reorder every burst, which access
  lines do not. Jitter here keeps order, so under load it acts as delay near its upper bound.
