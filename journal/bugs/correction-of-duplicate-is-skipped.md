# The correction of a duplicated episode was skipped

## Found by

An independent test of the clients.

## Symptom

`get --only` retracted an episode that had been a copy of another, and did not fetch its correction.

## Cause

A path counted as vacated by a rename whenever its old content was still listed.

## Fix

The content must be listed under a path that it did not have before.

## Cost

None.

## Test

`edition_files::correction_of_a_duplicated_episode_is_fetched`.
