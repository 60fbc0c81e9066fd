# `get --wait` gave up on a stable link

## Found by

An independent test of the clients.

## Symptom

It exited with 1 after one lookup while the publisher was offline.

## Cause

The lookup precedes the download, and its failure ended the command.

## Fix

With `--wait`, `get` repeats the request every 20 s.

## Cost

A lookup about twice a minute while it waits. The wait ends with the command.

## Test

`edition_files::get_waits_for_the_holder_of_a_stable_link`.
