# A deleted download directory fails the next edition (open)

## Found by

An independent test of the fixes to downloads.

## Symptom

`get` reported an absent disk, while the node created the directory and fetched two of four episodes.

## Cause

The old members were `disk_absent`, and a request for the added files did not run them again.

## Failed attempt

Running such members again ended this case, but a deleted directory and an unmounted disk have the same presence. With the disk unmounted,
a stable link then failed every completed episode, and they stayed failed after the disk had returned. That was worse, so it was undone.
The library must report the two cases apart. `get --all` fetches the episodes.

## Test

`edition_directory::known_issue_next_edition_omits_the_episodes_of_a_deleted_download_directory`.
