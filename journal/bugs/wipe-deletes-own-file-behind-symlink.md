# The wipe deleted an own file under another spelling

## Found by

An independent test of the fixes of downloads.

## Symptom

Two requests had found one own file, one through a symbolic link. The wipe reported it as kept, and deleted it.

## Cause

Paths were compared as text, and a listed file without a record counted as a download. Delete made the same mistake.

## Fix

Both resolve the path. A file without a record has an unknown origin and is not deleted, unless only an earlier release has run in the data
directory.

## Cost

None.

## Test

`download_origin::own_file_that_two_requests_spell_differently_is_never_deleted`. Before, the file was deleted.
