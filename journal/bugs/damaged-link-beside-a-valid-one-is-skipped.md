# A damaged link beside a valid one was skipped

## Found by

An independent test of search, the command line and the API.

## Symptom

With a typing error in the first six digits of the second link, `get` fetched the first and exited with 0. So it did with any damaged bare
hash, and the page too.

## Cause

Damage was judged by the leading hexadecimal digits, and the general check ran only if no link was found.

## Fix

`check_no_damaged_hash` always runs. It refuses a word that is a hash but for two characters, and a hash behind a mistyped scheme. Parts of
web addresses and of a link's name are exempt.

Running the existing `check_no_code` on every message was rejected: it takes any long identifier in a mail's footer for an invite.

## Cost

None.

## Test

`damaged_link_beside_a_valid_one_is_refused`, in `content_link.rs`, damages each of the 64 positions.
