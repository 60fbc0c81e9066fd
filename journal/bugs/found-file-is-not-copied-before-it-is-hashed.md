# A second request for a found file answered `not_found`

## Found by

A review of a replaced test, whose `--wait` hid it.

## Symptom

Just after a request had found its file at the destination, `get -o` of the same hash could fail.

## Cause

The file has no tree until a scan has hashed it, and only files with a tree were copied.

## Fix

A recorded download that has the content is copied too.

## Cost

It is read once more.

## Test

`downloads::file_that_is_at_the_destination_after_a_restart_completes_the_download`, without `--wait`. Before, it depended on the scan's
speed. `downloads::crash_after_the_final_rename_leaves_a_completed_download` kills the node at the rename, and checks the offer and the
copy.
