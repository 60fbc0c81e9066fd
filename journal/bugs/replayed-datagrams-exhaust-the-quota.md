# Replayed datagrams used up the monthly quota

## Found

An independent test of connections. One recorded dial, replayed for 7 s, closed every link of a node with a quota of 0.1 GB.

## Cause

Everything that decrypted was counted, also toward the friend's measured rate and its share of the download limit.

## Fix

A datagram counts only if it is fresh. Halves count once QUIC has accepted the whole, and probes are told apart by their nonces, so a
replay no longer enters a measurement either.

Cost: duplicates, and halves whose other half is lost, are missing from the count.

## Test

In `vesna-link/tests/virtual_time`, `silence::replays_are_not_counted_as_traffic`. Before, the count rose from 5,800 to 14,500 bytes.
