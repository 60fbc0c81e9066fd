# A link with a small MTU was online and carried nothing

## Found

An independent test of connections. With an MTU of 1,230, a download got no byte in 60 s.

## Cause

Pings and handshakes passed, and QUIC makes no full packet below 1,200 bytes.

## Fix

A link that stalls after a long packet, or loses only long ones, sends them as two sealed halves. A new option of `Hello` says that a node
can join them.

Counting losses alone failed: with a backlog, nothing is acknowledged, so no loss is declared. The first working version stayed at 9 kB/s,
because the probes were too long as well. An outage looks like a stall, so splitting ends after a period that grows.

With that, 1 MB took 13 to 59 s on real processes, and 3 of 40 runs (7 of 34 earlier) had nothing after 60 s. A long message among
short ones was suspected, wrongly. A trace of the counters showed the cause: in the 3 s before the split, the lost long packets counted as
congestion, and took the link's and the uplink's rate from 312 MB/s to the floor of 8 kB/s. One capacity probe then used up many seconds of
that rate, the friend got no acknowledgment, and the link timed out. The new connection started unsplit, at the floor.

So losses do not lower the rate until a full packet has been acknowledged in the current mode, and during that test the loss of two or three
long packets starts the split. All 24 runs then took 2 to 3 s.

Cost: about 10% more bytes while splitting, and a stall of up to 2 s at each new test. Both friends must have upgraded.

## Test

In `vesna-link/tests/virtual_time`, `a_path_below_the_minimum_mtu_of_quic_carries_every_lane`, down to 900 bytes. Before, no message arrived.
`a_path_below_the_minimum_mtu_keeps_its_link_and_its_rate` got 1,592 of 5,514 messages without the second change.

An independent test of that change found that it flooded a path that also had a policer of 100 kB/s: 147 to 246 MB in a minute, of which
almost nothing arrived. Counting the losses of split packets was right, but changed nothing. Each split had restarted the probes, the
policer's burst then gave an estimate of 100 MB/s, and a link that uses less than half of its estimate ignores losses. A measured link is
now probed again only if losses have lowered its rate: 9 MB were sent for 2.5 to 3.8 MB, in five runs. Virtual time did not show the flood,
so `a_measured_path_below_the_minimum_mtu_is_not_probed_again` tests its cause.
