# Adding a passphrase hid a lost file, and concurrent changes were all confirmed

## Found by

An independent test of the operator's tools, by reading.

## Symptom

With `friends.vesna` lost, `vesna passphrase` succeeded, and dropped the marker that makes the loss an error. Four concurrent changes of the
passphrase all exited with 0, though at most one can be in effect.

## Cause

The encrypted copy creates markers only for the files that exist. A change took no lock, since the node may be running, and all shared one
temporary file.

## Fix

Adding a passphrase first reads every irreplaceable file. A change holds a lock on `passphrase.lock.vesna` from reading the old key to
writing the new one.

## Cost

One more empty file.

## Test

`operator::new_passphrase_does_not_hide_the_loss_of_a_file` and `operator::only_one_of_concurrent_changes_of_the_passphrase_is_confirmed`.
On fb2d487, all four changes are confirmed.
