# A short anthology took an episode from a numbered series

## Found

An independent test of search. Episode 3 of `01 Беседа` to `04 Беседа` was listed and saved as the second of two files named `Track N`.

## Cause

A regression of `bug-anthology-takes-an-episode-from-its-series.md`, whose first fix took every name that starts with a number for an
anthology's.

## Fix

Such a name gives way only if it ends with the file's whole name in the other series. Otherwise the longer series wins.

## Test

`short_anthology_takes_no_episode_from_a_numbered_series`. Before, the series lacked the episode.
