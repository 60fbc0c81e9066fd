# A share of a deleted directory offered a stranger's collection

## Found by

An independent test of the fixes of downloads.

## Symptom

A signed collection whose title was the name of a shared, deleted directory was offered at once.

## Cause

A later edition's file joined the library if its directory's path was that of a share.

## Fix

The directory must also still hold a download that the user has added to the library. A new collection gets only a vacant directory, so it
has none.

## Cost

An edition that replaces every file of a shared collection is not offered until the directory is shared again.

## Test

`edition_files::share_of_a_deleted_directory_offers_no_collection_that_takes_its_name`. Before, the episodes were offered.
