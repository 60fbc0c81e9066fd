# `get` prints a directory that a retraction has removed (open)

## Found by

An independent test of the clients.

## Symptom

An edition drops the only episode that the user has. `get` says that files were left out and retracted, exits with 0, and prints the
directory, which no longer exists.

## Cause

The move of the last file removes the empty directory.

## Fix

None. Keeping the directory was rejected: Delete and the wipe remove a directory only with its last file, so its title would stay on disk.

## Cost

None.

## Test

`edition_directory::known_issue_get_prints_the_removed_directory_of_a_collection_without_listed_files`.
