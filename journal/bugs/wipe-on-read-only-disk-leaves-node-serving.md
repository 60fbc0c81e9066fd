# On a read-only disk, a wipe left the node running and unlocked

## Found by

An independent test of the operator's tools.

## Symptom

After the data disk had become read-only, `wipe` printed only that it cannot lock `run.lock`. The node went on serving, with its keys in
memory.

## Cause

Waiting for the node opened the lock file for writing, and that error ended the command before the kill.

## Fix

The lock is taken without write access if need be, so the node is ended. The error then says that the keys may be intact.

## Cost

None.

## Test

`wipe_ends_a_node_on_a_read_only_disk` in `tests/disk/cases/operator.sh`. On fb2d487: "the wipe does not name the risk".
