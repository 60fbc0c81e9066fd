# A longer anthology with numbered names takes an episode (ended in 0.3.0)

## Found by

An independent test of the fixes to search.

## Symptom

Episode 2 of `Беседы 1` to `Беседы 4` is saved only as `03 Запись`, the third of six files of an anthology.

## Cause

The fix of `bug-short-anthology-takes-episode-from-numbered-series.md` narrowed the rule that had covered this input. It also changed the
input of `numbered_anthology_takes_no_episode_from_a_shorter_series`, which hid the regression.

## Fix

None. In both bugs, a longer group whose names start with a number shares one file with a shorter group whose names start with a word. The
earlier rule chose the shorter, and so took episodes from every numbered series. A fix must list the file in both.

## Test

`known_issue_numbered_anthology_with_other_names_takes_an_episode` has the original input and assertion.
