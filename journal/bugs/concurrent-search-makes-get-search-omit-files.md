# A continuation took over another client's search

## Found by

An independent test of search, the command line and the API.

## Symptom

`get --search` exited with 0 and 1,650 of 1,900 files, because the same words were searched meanwhile. The other command failed with "the
node has stopped".

## Cause

A continuation was chosen by its text alone, and a running search was preferred. `get` never received the results that the other client
already had, and dropped their rows silently.

## Fix

Each progress line has a `search_id`, which `get` and the page send with `more`. Without one, the node takes no search whose stream is open.
A row without a result makes the list incomplete.

## Cost

A client that asks for `more` before it has closed its stream must send `search_id`.

## Test

`clients::continuation_takes_no_search_from_another_client`. On fb2d487: "a search was taken from its open stream".
