# A deleted collection sometimes stayed listed

## Found by

The browser tests in CI.

## Symptom

After Delete, the collection's row stayed.

## Cause

A check of the files could run between the node's own unlink and the erasure of the record. It reported the file as deleted by hand, which
retains a signed collection.

## Fix

A member that is being removed does not change the retention.

## Cost

None.

## Test

`editions::collection_goes_although_the_library_has_seen_its_files_being_deleted` in vesna-downloads. Before, the collection stayed.
