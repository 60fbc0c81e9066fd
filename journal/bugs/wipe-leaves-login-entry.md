# A wipe left the entry that starts Vesna at login

## Found by

An independent test of the operator's tools.

## Symptom

`--data-dir DIR/ wipe` reported success, and the next login would have opened the set-up page.

## Cause

The entry was named after a hash of the path as it was typed.

## Fix

It is named after the canonical path, and is removed while the directory still exists. A start renames an entry that 0.2.0 made under
another spelling.

## Cost

None.

## Test

`operator::wipe_removes_the_login_entry_however_the_directory_is_spelled`. On fb2d487, one entry remains.
