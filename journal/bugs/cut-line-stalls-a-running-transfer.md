# A line that was cut to 64 kbit/s stalled a running transfer

**Found by** the measurement of [throttled lines](../throttled-lines.md).

**Symptom.** A shaper fell from 8 Mbit/s to 64 kbit/s during a download, which then got no byte for up to a minute.

**Causes and fixes.** The window that was in flight, about 300 kB, is lost.

| Cause | Fix |
| --- | --- |
| Lost data filled each ping that samples the queue, so ten full packets a second kept the queue standing. | A slow link with lost data sends no such ping. |
| That queue was taken for other traffic's, against which the node keeps 56% of its former peak. It lost another 400 kB every 6 s. | From below a tenth of the peak, that rate is approached gradually. |
| The link repaired the window before any new bulk, although the downloader had requested those chunks again. | It resets the streams of cells whose repair would take over 6 s, once the friend has agreed. |

The longest stall on three real nodes, in seconds:

| Build | Runs |
| --- | --- |
| Before | 10, 24, 37, 39 |
| With the first two fixes | 16, 16, 35, 57 |
| With all three | 6, 6, 8, 8, 10, 11 |

**Rejected.** Letting new bulk overtake the repairs would spend half of the line on useless chunks for over a minute. An option in `Hello` would cost every connection, and the request's round trip is needed as a confirmation anyway.

**Cost.** A link may now drop a cell, as a relay's queue does. Two new signals, which 0.3.0 skips, so such a friend still gets the whole repair. So does a deposit.

**Tests.** `cut_to_64_kbit_does_not_stall_a_running_transfer`, which was the expected failure, and `cut_to_64_kbit_neither_loses_a_message_of_a_deposit_nor_floods_the_line`.
