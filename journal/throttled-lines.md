# Throttled lines

A censor or a provider cuts a line to 64 to 512 kbit/s, with a shaper or a policer. Two bugs kept such a line from carrying verified bytes:
[no line below 125 kbit/s was measured](bugs/line-of-64-kbit-delivers-almost-nothing.md), and [each trial of TCP interrupted the link](bugs/policed-line-moves-to-failing-tcp.md).

## Measuring a slow line

In virtual time, 90 s of bulk on one link with a buffer of 1 s. The figures are percent of the line, sent / delivered, over four seeds. Each row adds to the one above.

| Change | 32 kbit/s | 64 kbit/s | 96 kbit/s | 128 kbit/s |
| --- | --- | --- | --- | --- |
| None | 213–417 / 33–76 | 139–145 / 59–66 | 100–107 / 46–55 | 98–99 / 91–93 |
| The report waits for the probe's own gap | 130–320 / 71–85 | 97–147 / 85–87 | 97–99 / 90–93 | 98–100 / 91–93 |
| Slow start until a result, and a floor of 24 kbit/s | 94–105 / 66–71 | 97–100 / 85–87 | 97–99 / 90–93 | 98–100 / 91–93 |

The earlier guess was the floor. It matters only below 64 kbit/s.

Behind a policer, a short probe passes at the rate of the line, and once raised the rate from 20 to 567 kB/s for a second. Probes now pause while a throttled link loses much.
At 128 kbit/s, the three changes together took the sent bytes from 171–202% to 141–153%, and the delivered ones from 87–91% to 96%.

## Trying TCP

| Option | Result |
| --- | --- |
| Move, and revert if TCP is worse | The earlier design. Each trial breaks the link's circuits twice. |
| Never move | Loses the case that TCP is for: UDP policed to 16 kB/s, and TCP free. |
| One QUIC connection on both carriers | No move would break a circuit. Not built: the packet length and the loss thresholds are fixed for each connection, and earlier releases could not take part. |
| Measure on the handshake, before `Hello` | Chosen. The padding is a kind of signal that earlier releases skip and acknowledge, so the throttled end needs no help. |

TCP must carry 1.5 times UDP's rate for 3 s, because a policer's burst of one second adds a third. The padding is not charged to the uplink's pacer, which has the throttled rate and
would stop every lane for the trial.

**Cost.** A useful move comes about 1.5 s later. A trial sends up to 315 kB, and competes with UDP for 3 s. It uses one TCP connection, where a link has twelve, so it can fail on a lossy line
that would gain. If both ends are throttled, both trials must pass.

## On real processes

Three nodes of a debug build run in network namespaces, on a machine with a load average above 100. One is behind a router that has `tbf` with a buffer of 1 s, or an nftables
policer with a burst of 1 s, in both directions. It is the holder in two of four runs, and the downloader in the others. The figures are the verified bytes of the first 90 s, with the
search, in percent of the line. Before is 53be5599, and both versions ran at the same time.

| Line, kbit/s | Before | After | Longest stall, s, before / after |
| --- | --- | --- | --- |
| Shaped to 64 | 0, 1, 6, 19 | 69, 74, 74, 74 | 92 / 8 |
| Shaped to 128 | 51, 55, 59, 66 | 79, 80, 81, 81 | 21 / 4 |
| Shaped to 256 | 70, 75, 76, 78 | 82, 82, 82, 83 | 4 / 2 |
| Policed to 64 | 44, 49, 51, 51 | 72, 76, 76, 78 | 32 / 11 |
| Policed to 128 | 3, 52, 59, 65 | 81, 82, 84, 85 | 41 / 4 |
| Policed to 256 | 58, 62, 70, 72 | 84, 84, 87, 88 | 13 / 2 |
| Policed to 512 | 52, 64, 66, 73 | 84, 87, 89, 89 | 6 / 2 |

No link of the later version left UDP or went down. Sixteen more runs of the final code at 64 and 128 kbit/s had 62 to 81% and 78 to 85%. In four earlier runs of it at a policed 64 kbit/s, one had 46% and a stall of 41 s. With only UDP policed to 128 kbit/s, it moved to TCP
after 8 to 14 s.

Virtual time had missed most of the loss, because its TCP bypasses the emulated lines. With only the changes above, a shaped line of 128 kbit/s still gave 18 to 64%, and a policed one 44 to 82%.

| Cause, from traces | Change | Result |
| --- | --- | --- |
| The acceptor, throttled too, never got a `Hello`, so it had no failed trial, and dialed again every 6 to 15 s. | Any verified TCP handshake that ends beside throttled UDP postpones the move. | With the next three: 79 to 82% at a shaped 128 kbit/s, and 53 to 69% at 64 |
| A trial kept 24 kB in flight, which filled the buffer. | Its window is one round trip of UDP and 100 ms. | |
| A probe takes 0.9 s of 64 kbit/s. Its queue lowered the estimate, which caused the next probe. | Probes pause for 30 s on a throttled link that has never been faster. | |
| An epoch lasts up to 1 s there, so an estimate took a minute to recover. | A long epoch counts as several. | |
| Behind a policer, the first probes measured the line, and the link sent 2 MB in 2 s. The new floor then held the estimate at 24 kbit/s. | A short burst is no result, and loss alone keeps the old floor. | From 31 to 82% to 79 to 86% at a policed 128 kbit/s |

The pause of probes first applied to any estimate below 24 kB/s. ADSL that returned from a fifth of its rate then had 17% of it after 3 s, instead of 76%, so the condition is on the peak.
The other figures of the example `lines` changed by less than their seeds' range.

A line that is [cut during a fast transfer](bugs/cut-line-stalls-a-running-transfer.md) needed further changes.
