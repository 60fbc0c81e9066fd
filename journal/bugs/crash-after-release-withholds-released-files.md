# A crash right after a release withheld released files that were then deleted

## Found by

The model test of deposits, on 4 of 16 seeds.

## Symptom

The publisher was killed just after its backlog was released, and started with a file deleted or its share's directory gone. The custodian
stopped serving those files, although they were released and it had the only copies.

## Cause

The ledger is saved before it requests a release, and only seconds after the report of it. [The fix for scheduled
releases](released-file-is-withheld-after-offline-deletion.md) trusted the stored report until the next scheduled time, and overlooked
the requested ones.

## Fix

Without a current report, every serial up to `due_serial` counts as possibly released, and the next report decides.

Saving each report at once would only narrow the window.

## Cost

None.

## Test

`deposit::tests::ledger::crash_right_after_a_requested_release_withholds_no_released_file`. Before, only `a` of `a b` was offered.
