# An anthology took an episode from its series (ended in 0.3.0)

## Found

An independent test of search. An episode that was also in a longer anthology was listed under the anthology's name, and its series
reported it as missing.

## Cause

A regression of `bug-series-has-false-gaps.md`. A file takes the naming that most files have, even if that is another work's.

## Fix

A name that is a number before an episode's whole name takes no file from that series, unless such names cover most of it. A number
whose file is listed elsewhere is no gap, except in the middle of a longer one.

What stays open: with any other names, nothing tells the series from the anthology. A list has each hash
once, so the file is listed and saved with the longer one. Keeping the first name instead would let the fastest holder decide.

## Test

`numbered_anthology_takes_no_episode_from_a_shorter_series` saw the anthology's name before, and
`file_that_two_series_share_is_a_gap_in_neither` the gap. `known_issue_file_that_two_series_share_is_listed_only_in_the_longer` shows the rest.
