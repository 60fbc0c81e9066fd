# An episode kept the signed name of another

## Found by

An independent test of the fixes of downloads.

## Symptom

After `mv 02.mp3 01.mp3` or a swap, `get` exited with 0 with the wrong content under a signed name.

## Cause

A member followed its file, and counted as completed at any path.

## Fix

A request or a new edition moves each member back whose path the collection lists with another hash. Moving at once was rejected: it would
interfere with a rename in progress. For a file that is no member, see bug-other-file-keeps-signed-name.md.

A download from another directory that overwrites an episode is not followed. It counts as an edit of the episode, and is retracted
(`edition_files::other_download_that_overwrites_an_episode_gives_up_the_signed_name`).

## Cost

The wipe names such an overwriting download, and does not delete it.

## Test

`edition_files::episode_that_was_renamed_to_another_signed_name_is_moved_back`. Before, the names stayed wrong.
