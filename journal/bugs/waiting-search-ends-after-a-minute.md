# The page gave up on a waiting search, and dropped a second programme's link

## Found by

An independent test of the page.

## Symptom

A search that started with no entry online still said so after one had returned, if that took over 60 s. Of two stable links in a pasted
message, the second was ignored without a notice.

## Cause

The page did not repeat a stream that ended as `offline`, and used only the first of `stable_links`.

## Fix

It repeats the search while that is the outcome, and says that further links were not opened.

## Cost

None.

## Test

Two tests in `tests/browser/search.test.js`, which wait in vain on fb2d487.
