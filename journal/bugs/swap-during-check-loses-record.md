# A swap during a check lost a download's record

## Found by

The model-based test of editions, with `SEED=20`.

## Symptom

After the user had swapped two episodes while the node checked its files, one of them was no longer a member, and kept the other's signed
name.

## Cause

A search saw only one of the two moves. Following it replaced the other file's record.

## Fix

Moves that replace a record are followed only if two more searches find no new move of that file. A download counts as gone or altered only
after two searches during which its path has not changed.

## Cost

One more search of the output directory when a download is missing or changed, and two more when one has overwritten another.

## Test

`saving::downloads_that_are_swapped_during_a_check_keep_their_records`.
