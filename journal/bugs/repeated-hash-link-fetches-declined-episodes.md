# A repeated hash link fetched deleted episodes

## Found by

An independent test of the clients.

## Symptom

The same `get` without `--all` fetched the episodes that were deleted or not chosen.

## Cause

A repeated request selected all files by default.

## Fix

For a signed collection, it verifies the members and adds none. An unsigned collection is still fetched whole, as is an episode that was
deleted by hand in the last 2 minutes. See also `bug-repeated-get-skips-lost-episodes.md`.

## Cost

None.

## Test

`edition_files::repeated_hash_link_fetches_no_declined_episode`.
