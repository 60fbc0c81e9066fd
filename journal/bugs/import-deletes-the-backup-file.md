# A user's file named `*.vesna` in a data directory was deleted

## Found by

An independent test of the operator's tools. Another found the case of the passphrase.

## Symptom

`backup import data/my-backup.vesna` deleted that backup. So did `init`. Adding a passphrase, a restore from the page and the wipe overwrote
it with zeros.

## Cause

All five used one list, of every file with that extension.

## Fix

`own_files::list_files` takes a file that has a node's header, one of the node's names, or only zeros at its start, as markers and
half-wiped files have. A backup or an exported key never counts, whatever its name.

Names alone would miss a document that a later release adds, and headers alone a damaged one. In both cases a wipe would leave secrets
behind.

## Cost

A wipe leaves a backup that the user has put into the data directory, as it always did under any other extension.

## Test

`operator::files_of_the_user_in_a_data_directory_are_never_deleted`. On fb2d487: "destroyed data/my-backup.vesna".
