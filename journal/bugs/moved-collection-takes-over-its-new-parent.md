# A moved collection took its new parent as its directory

## Found by

An independent test of the fixes to downloads.

## Symptom

After `mv News Podcasts/`, the next edition saved its episodes in `Podcasts`.

## Cause

A regression of `bug-renamed-collection-directory-is-not-followed.md`. The new directory was taken from the first component of the members'
paths.

## Fix

A rename is followed only if each member lies at its listed depth below the new directory.

## Cost

A move to another parent is not followed, as in the last release: new episodes are saved under the old path.

## Test

`edition_directory::new_parent_of_a_moved_directory_gets_no_edition`.
