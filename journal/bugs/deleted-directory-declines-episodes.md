# A deleted directory still declined its episodes

## Found by

An independent test of the clients.

## Symptom

For 2 minutes after the node had noticed the deletion of a whole directory, `get` failed, or fetched only the additions of a new edition.

## Cause

The members that were gone counted as deleted one by one until they expired.

## Fix

A signed collection records that its directory was deleted. While it has no file, every episode counts as added.

## Cost

An optional field in requests.vesna.

## Test

`edition_directory::deleted_directory_is_fetched_again`. It replaces
`edition_files::get_fails_for_a_collection_whose_directory_was_just_deleted`, which expected the failure.
