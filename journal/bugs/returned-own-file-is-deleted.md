# An own file that had returned was deleted

## Found by

An independent test of the fixes of downloads.

## Symptom

An own file that a request had found was moved away, and back while the node was stopped. Delete or the wipe deleted it.

## Cause

The record of an absent file is not stored, and only downloads left a tombstone. The list still had the file, so it was imported as a
download.

## Fix

An own file leaves a tombstone that says so. The import, a completion and the wipe take the origin from it.

## Cost

A new variant in restrictions.vesna. The fingerprints and the output directory stay for 90 days, as those of a download do.

## Test

`download_origin::own_file_that_has_returned_is_never_deleted`. Before, the file was deleted.
