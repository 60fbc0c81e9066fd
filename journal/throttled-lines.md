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
