# The safety dialog named the wrong carrier

## Found

An independent test of the page. An unused fallback entry was said to carry everything. The same test saw a friend whose quota was used up
described as shut down, or as having removed the user.

## Cause

The dialog did not check `is_active_entry`. The text for `stopped` named two of its three causes.

## Fix

An entry that is not active has its own text, and `stopped` names the quota too.

Sending the real cause was rejected, since it would tell friends about a node's quota.

## Test

`the safety dialog calls only the active entry the carrier` in `tests/browser/entries.test.js`.
