# "No." made a friend an entry

## Found by

An independent test of the clients.

## Symptom

To the question of `friend verify`, any answer but a bare `n` or `no` turned a fallback entry into a full one. So did Ctrl-C.

## Cause

An unknown answer counted as an empty one, and the verification was sent before the question.

## Fix

The question is repeated, and one request is sent after it.

## Cost

A wrong safety number in the arguments is reported after the question.

## Test

`terminal::unknown_answer_makes_nobody_an_entry`. On fb2d487, `is_entry` is true.
