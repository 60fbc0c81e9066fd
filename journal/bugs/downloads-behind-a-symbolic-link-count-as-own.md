# Delete and the wipe left episodes behind a symbolic link

## Found by

An independent test of the fixes to downloads.

## Symptom

After `mv News Evening; ln -s Evening News` and a repeated `get`, Delete exited with 0 and deleted nothing. The wipe left a retracted
episode.

## Cause

The record stayed under the old path. The request found none under the canonical path, and recorded the file as the user's own.

## Fix

The request moves the record to the canonical path if the old path resolves to it.

## Cost

None.

## Test

`edition_directory::episodes_behind_a_symbolic_link_stay_downloads`.
