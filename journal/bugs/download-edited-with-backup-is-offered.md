# An edit that kept a backup was offered

## Found by

An independent test of the fixes of downloads.

## Symptom

After `sed -i.bak`, an edited download in a share was offered by name.

## Cause

The fix of swapped downloads let a record follow its inode even if its path still had a file. It went to the backup, and nothing restricted
the edit.

## Fix

If the old path has a file that no record knows, the record stays there as altered, the file inherits its restrictions, and the backup gets
a record of its own. Undoing the earlier fix was rejected: that bug deleted the wrong file. Still unprotected is a file that is created only
after the node has followed the rename.

## Cost

An unrelated file that takes the name in the same instant is withheld too. A deleted backup counts as a missing download in the wipe.

## Test

`download_origin::edit_that_keeps_a_backup_is_neither_offered_nor_deleted`. Before, the edit was offered.
