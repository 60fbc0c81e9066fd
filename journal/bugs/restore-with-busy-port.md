# A restore destroyed the old identity before it noticed that it could not start

## Found by

An independent test of the page.

## Symptom

With the backup's port in use, a restore from a locked page wiped the node, failed, and ended the process. From set-up it was applied, and
the second attempt said that it was not.

## Cause

The checks ran after the wipe and the import. An invalid local `config.toml` failed at the same point, by reading.

## Fix

`plan_restore` opens the backup, reads both sets of settings and tries the port before anything is stopped or written. An address that this
computer does not have is not refused there, because the user can only correct it once the file exists.

## Cost

None.

## Test

`operator::restore_that_cannot_start_destroys_nothing`. On fb2d487, no node runs afterwards.
