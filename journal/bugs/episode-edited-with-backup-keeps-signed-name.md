# An edit that kept a backup kept its signed name

## Found by

An independent test of the fixes of downloads.

## Symptom

`get --all` exited with 0 and left the edit under the signed name, and the wipe did not name it.

## Cause

That of bug-download-edited-with-backup-is-offered.md.

## Fix

The member stays at its path as altered, so the next request retracts it and fetches the episode.

## Cost

None.

## Test

`edition_files::episode_that_was_edited_with_a_backup_gives_up_the_signed_name`. Before, the name had the edit.
