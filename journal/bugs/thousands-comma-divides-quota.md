# "1,000" GB became 1 GB, and a refusal could go unseen

## Found by

An independent test of the page. The command line had the same parser.

## Symptom

A quota of "1,000" was saved as 1, which empties a mirror. A refused value showed its error only in the form that the user was leaving, so a
metered user believed in a quota that was not set. Twenty digits passed the page's check.

## Cause

Every comma was a decimal comma, in three parsers.

## Fix

A comma before exactly three digits is refused as ambiguous, on the command line and on the English page. The Russian page refuses only
",000". The page has one parser, and repeats a refusal as a toast when the field has lost the focus.

The first attempt refused "2,007" on the Russian page too, which an existing test rightly accepts. Reading the comma as a thousands
separator in English was rejected, since many who use that page write decimal commas.

## Cost

A script that passes `1,500` must write `1.5`.

## Test

"a refused number changes nothing…" in `tests/browser/secrets.test.js`, which waits in vain for the message on fb2d487, and
`quota_is_parsed_as_typed`.
