# The wipe does not find a collection that was moved down and back (open)

## Found by

An independent test of the fixes to downloads.

## Symptom

After `mv News Podcasts/News` and back, the episodes are `disk_absent`. The wipe names their last paths, exits with 1 and leaves the files.

## Cause

A record derives its output directory from `directory_count`. A move to another depth sets that to 0, so later searches start at the new
parent.

## Fix

None. Two changes were considered and not built. With the full depth as `directory_count`, `share add Podcasts` would offer the downloads,
and Delete would remove the user's empty directories. A search from an ancestor would leave the directory that the user chose. The record
needs its output directory as a field, which changes the format of `restrictions.vesna`.

## Test

`edition_directory::known_issue_directory_that_was_moved_down_and_back_is_not_found`.
