# `get --search` left out a match silently

## Found by

An independent test of search, the command line and the API.

## Symptom

A file whose tag was cut before the matching word was listed by `search`, and skipped by `get --search` with status 0.

## Cause

Such a result is `unconfirmed`, and only skipped collections were reported.

## Fix

`get` names each skipped result with its hash, and exits with 1 after the other downloads.

Downloading them was rejected: anyone can forge such a result without knowing the words.

## Cost

A forger can make the command fail, as one already could by keeping a list incomplete.

## Test

`clients::get_fails_if_it_leaves_out_a_result_whose_text_was_cut`. On fb2d487, the status is 0 with one of two files.
