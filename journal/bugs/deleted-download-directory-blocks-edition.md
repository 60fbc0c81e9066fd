# A deleted download directory blocked an edition

## Found by

An independent test of the clients.

## Symptom

Each `get --all` failed to move a retracted file that no longer existed.

## Cause

An absent output directory counted as an absent disk, and a failed move blocks the members that would create the directory.

## Fix

A move fails for an absent file only if the nearest existing directory is unreadable or on another device. A renamed member without its file
is fetched again.

## Cost

The failure remains if the device number has changed since the deletion, until the user creates the download directory.

## Test

`edition_directory::deleted_download_directory_blocks_no_edition`.
