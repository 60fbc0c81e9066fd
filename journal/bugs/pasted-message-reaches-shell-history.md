# The rest of a pasted message was run by the shell

## Found by

An independent test of the clients.

## Symptom

Of two links that were pasted at the prompt of `get`, one was fetched, with status 0. The shell ran the second line and recorded it. An
invite after an empty line ended in the history too, still valid. The manual recommends these prompts to keep such text out of the history.

## Cause

The prompts read one line, or one paragraph, and left the rest in the terminal.

## Fix

`get`, `search` and `friend accept` go on reading until the terminal pauses for 0.1 s. They leave canonical mode for that, so that a last
line without a line break is read too.

Discarding the rest would have kept the false success. Questions for a yes or a no still read one line, since people type those answers
ahead. The console of Windows is unchanged.

## Cost

0.1 s at each of these prompts.

## Test

`terminal::pasted_message_is_read_whole_and_never_reaches_the_shell`. On fb2d487, the shell gets the links.
