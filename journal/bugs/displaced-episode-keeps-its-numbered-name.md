# A displaced episode kept its numbered name

## Found by

An independent test of the fixes to downloads.

## Symptom

Own files had the names of two new episodes. After both were moved, `get` exited with 0 and left `03 (2).mp3`.

## Cause

A regression of `bug-renamed-episode-is-reported-as-changed.md`. Only the episode that the last failure had named was moved back, and that
failure is not stored.

## Fix

Each request moves back every member whose name is its signed name with a number.

## Cost

An episode that the user has renamed to such a name loses the number too.

## Test

`edition_directory::all_displaced_episodes_get_their_signed_names`.
