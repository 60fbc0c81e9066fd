# A stable link printed a directory that was moved (partly fixed)

## Found by

An independent test of the fixes to downloads.

## Symptom

The directory was renamed with a cover in it, or moved to the trash of its disk. `get` exited with 0 and printed the old path.

## Cause

Members count as completed wherever they are found, and a stable link verifies no completed member.

## Fix

The check of the signed names, which ends each request, also reports an absent directory. The members are then copied back, as for a hash
link.

What stays open: an edition that adds a file creates the directory, and leaves the other episodes in the trash. A collection that has only
retracted files still prints an absent directory. Creating that would leave the title on disk after the wipe.

## Cost

A moved collection takes its space twice after such a request.

## Test

`edition_directory::stable_link_restores_a_directory_that_was_not_followed`.
`edition_directory::known_issue_next_edition_leaves_episodes_in_the_trash` shows the rest.
