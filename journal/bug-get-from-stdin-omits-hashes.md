# `get -` fetched only the first hash of a line

## Found by

An independent test of search, the command line and the API.

## Symptom

`echo H1 H2 H3 | vesna get -` fetched one file, with status 0. A greeting before lines of `HASH caption` was refused.

## Cause

Every line that started with a hash counted as output of `search`, whose remainder is a stranger's text and is ignored.

## Fix

Output of `search` is recognized by its whole prefix, in a function beside the one that prints it. Any other text is a message. A list with
one hash or link on each line is read line by line, so that a link does not hide the bare hashes.

## Cost

Output of `search` that a script has reformatted is read as a message, so a link in a file's name counts. Pass only the hashes.

## Test

`every_hash_of_a_message_or_a_list_is_an_item`, in `cli/get.rs`.
