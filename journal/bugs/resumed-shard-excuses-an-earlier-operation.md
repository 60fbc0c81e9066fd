# A resumed shard excused an operation from before its outage

## Found

A review of the test network's code. An operation that was due before a power loss and never issued was recorded as issued on time, and as
failed through the outage. The checker could then not notice that it was missing.

## Cause

`record_missed_operations` had no lower bound.

## Fix

It covers only the operations that were due since the last earlier record, an event or a hit. The recorded `kill` begins at the same time.

## Test

`resumed_shard_does_not_record_an_operation_that_was_due_before_its_outage` in `tools/vesna-testnet/tests/harness.rs`. Before, the history
had both events.
