# A repeated removal hid a failed save

## Found

An audit of the friend and entry commands on a failing disk. The second `friend remove` or `entry remove` said that there was no such
friend or entry, and after a kill it was back.

## Cause

The first removal had failed to save, but was in effect in memory. Refusals did not wait for the save.

## Fix

Both commands report the failed save until the list is stored.

The other commands already failed on such a disk, and survived a kill after a success.

## Test

`friendships::command_fails_on_a_failing_disk_and_otherwise_survives_a_kill`. On fb2d487: `"next" is not an entry`.
