# A collection did not follow its renamed directory

## Found by

An independent test of the clients.

## Symptom

`get` printed the old path, sharing the new one did not serve the collection, and the next edition went to the old one.

## Cause

Only the members followed their files.

## Fix

A check of the files moves the collection if its directory is deleted and all of its files are in one directory beside it that has no other
visible file. Following any directory was rejected: it would reserve one of the user's.

## Cost

None.

## Test

`edition_directory::renamed_directory_is_printed_served_and_updated`, and `own_directory_that_has_received_all_episodes_gets_no_edition` as
its control.
