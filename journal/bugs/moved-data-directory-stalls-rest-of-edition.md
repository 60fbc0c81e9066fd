# The rest of an edition stalled after the data directory had moved

## Found by

An independent test of the fixes of downloads.

## Symptom

`download resume` waited with `not_found`.

## Cause

Fetched collections are stored by directory, were not relocated, and so were erased as unused.

## Fix

They are relocated with the records.

## Cost

None.

## Test

`edition_files::rest_of_a_replaced_edition_is_fetched_into_a_moved_data_directory`. Before, it timed out.
