# A restore brought back a removed entry without a word

## Found

A reading of the restore during an independent test of connections.

## Cause

A backup has the entries of its time. `friend restore` confirmed the friend, and did not mention that role.

## Fix

In a terminal, `friend restore` asks whether an entry stays one, before it connects. Otherwise it prints the role. The page already showed it.

Dropping all entries at a restore was rejected: a script's restored node could neither search nor reach its custodian.

## Test

`terminal::restored_friend_is_an_entry_again_only_if_the_user_agrees`. On fb2d487, `is_entry` is true after a no.
