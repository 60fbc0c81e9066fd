# A restored download became an own file

## Found by

An independent test of the fixes of downloads.

## Symptom

A download returned from the trash and was requested again. The wipe kept it, with status 0.

## Cause

A completion that found its file did not consult the tombstones.

## Fix

It takes the origin from the tombstone with the file's identity, or with its path and content.

## Cost

None.

## Test

`download_origin::restored_download_that_is_requested_again_stays_a_download`. Before, the file remained.
