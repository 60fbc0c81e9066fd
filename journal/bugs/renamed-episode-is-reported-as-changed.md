# A renamed episode was reported as changed

## Found by

An independent test of the clients.

## Symptom

A repeated `get` fetched a renamed episode again, or failed without a holder. After `cancel`, the intact file was `altered`.

## Cause

The verification looked only under the listed name.

## Fix

It first reads the member's own file. One that has left the directory is copied back.

## Cost

None.

## Test

`edition_files::renamed_episode_is_verified_without_a_holder`.
