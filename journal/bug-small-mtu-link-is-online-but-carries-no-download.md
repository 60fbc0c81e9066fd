# A link with a small MTU was online and carried nothing (partly fixed)

## Found

An independent test of connections. With an MTU of 1,230, a download got no byte in 60 s.

## Cause

Pings and handshakes passed, and QUIC makes no full packet below 1,200 bytes.

## Fix

A link that stalls after a long packet, or loses only long ones, sends them as two sealed halves. A new option of `Hello` says that a node
can join them.

Counting losses alone failed: with a backlog, nothing is acknowledged, so no loss is declared. The first working version stayed at 9 kB/s,
because the probes were too long as well. An outage looks like a stall, so splitting ends after a period that grows.

On real processes, 1 MB now arrives after 22 to 55 s in 27 of 34 runs. The other 7 had at most one chunk after 60 s, and the cause is not known.
A long message among short ones, whose acknowledgments hide the stall, was suspected, but arrives in virtual time. So no test shows the rest.

Cost: about 10% more bytes while splitting, and a stall of 2 to 3 s at each new test. Both friends must have upgraded.

## Test

In `vesna-link/tests/virtual_time`, `a_path_below_the_minimum_mtu_of_quic_carries_every_lane`, down to 900 bytes. Before, no message arrived.
