# Delete missed a copy that was not indexed yet

## Found by

An independent test of the clients.

## Symptom

`download delete --all-copies` named no copy that had just been put in a share, and the node then offered it.

## Cause

The plan of a deletion read only the index.

## Fix

It also walks the shares, and hashes the unindexed files that have the size of a deleted one.

## Cost

A walk of the shares for each deletion and each dialog. A stalled disk delays a plain deletion by up to 3 s, and a copy that is not found by
then is not named. `--all-copies` waits for the walk.

## Test

`download_origin::deletion_finds_a_copy_that_no_scan_has_hashed`.
