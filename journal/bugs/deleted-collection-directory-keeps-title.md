# A collection stayed listed after its directory was deleted

## Found by

An independent test of the fixes of downloads.

## Symptom

If the node saw the files gone before the directory, the title stayed in the list, and `get` failed.

## Cause

The directory was looked at only when a file went.

## Fix

A collection that is retained because its directory exists says so, and every check of the files looks at that directory.

## Cost

An optional field in requests.vesna.

## Test

`edition_files::directory_that_is_deleted_after_its_files_ends_the_retention`. Before, the entry never went.
