# `get -` fetched only the first hash of a line

## Found by

An independent test of search, the command line and the API.

## Symptom

`echo H1 H2 H3 | vesna get -` fetched one file, with status 0. A greeting before lines of `HASH caption` was refused.

## Cause

Every line that started with a hash counted as output of `search`, whose remainder is a stranger's text and is ignored.

## Fix

Output of `search` is recognized by its whole prefix, in a function beside the one that prints it. In any other text, each hash that starts
a line counts, and the other lines are a message. A line with a caption and a second hash or link is refused.

The first fix read all other text as one message. An independent test of it piped a table of results into `get`, and a link in a stranger's
file name replaced every hash of the table (`link_in_a_caption_never_replaces_or_adds_an_item`).

## Cost

A line of plain text among bare hashes is no longer an error, since it may be a greeting.

## Test

`every_hash_of_a_message_or_a_list_is_an_item`, in `cli/get.rs`.
